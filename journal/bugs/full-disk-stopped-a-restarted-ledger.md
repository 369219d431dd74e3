# One full disk stopped a ledger after a power loss

**Found by** the tester of the core. A neighbour filled a member's disk, and the pool was killed and started again. Every send of the run was BUSY until that disk had room.

**Cause.** With no member intact, all must sync the successor. A journal never writes to a segment that it has recovered, so its first append needs a new file.

**Fix.** The journal of votes keeps one segment's room in a file, and takes it if its first write finds the disk full. Such a helper refuses probes until it has a reserve again, so it is no member at the next start.
Doing without that member's sync was no option, since another's disk may be old.

**Test.** `test_a_killed_pool_goes_on_although_a_members_disk_is_full` in `tests/faults/test_ailing_members.py`.

**Cost.** A segment's room for each helper. A disk that takes no write at all still needs `forget`.
