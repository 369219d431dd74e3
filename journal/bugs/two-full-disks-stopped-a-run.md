# Two full disks stopped a run beside six healthy helpers

**Found** by a tester under stress. One neighbour filled the disks of two members of a ledger. The run was BUSY until the room came back.

**Cause.** A member moved its ledger only after a write had failed, and by then two of three could not sync the successor. The [reserve](full-disk-stopped-a-restarted-ledger.md) was only for the next start.

**Fix.** The journal of votes keeps a second reserve, and takes it when a write finds no room. A member that is on its reserve hands its ledgers over. If no helper has more room, it goes on voting.

**Rejected.** Moving ledgers when free space is low. A neighbour can take the rest between two looks, and low space is the normal state of a helper whose staging is full. Using the one reserve at once, which leaves none for a restart.

**Cost.** Up to 1 MiB more for each helper.

**Test.** `test_a_ledger_leaves_two_members_whose_disks_are_filled_at_once`.
