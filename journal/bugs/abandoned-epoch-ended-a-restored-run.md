# An abandoned epoch ended a restored run

**Found by** a tester of upgrades and restores. An idle run was restored from a backup and went on. A helper then restarted, the ledger was taken for parked at a snapshot that did not exist, and seven saved blocks were gone.

**Cause.** A restored chain uses epoch numbers again. The tombstone of the abandoned attempt came back from the journal, and outranked the live epoch by its number.

**Fix.** Numbers are compared only within one opening. A copy from the disk, or from another opening than the pool's, teaches nobody until an epoch or the store shows its chain to be the run's. Otherwise it waits, and is given up at the drain. A link that is aside must belong to the folder too.
Numbers that never recur would need a file outside each run's folder for good, and a restore of the whole store would undo that as well.

**Undone in part.** The fix also let a restored run go on while a member of the abandoned attempt was silent, and its fellows kept tombstones. A tester of the fixes then lost saved blocks in two ways: that member woke, or the folder was away for 5 s.
Refusing seals and notices that cannot descend from the live epoch mended neither script. So such a run is refused again, and that case of the test is expected to fail.

**Still open,** all found by that tester, and with no test. Each needs a run that was restored in place.

- etcd is later restored from a backup that was made during the abandoned attempt. Its hint outranks the live ledger by its number, and the saved blocks are lost.
- The abandoned attempt ran under 0.3.0, whose openings have no id, and one of its members restarts. They are lost likewise.
- A member that had crashed restarts before the run is opened. It writes the abandoned link to `.removed/`, and opens get a conflict until that is deleted.

Giving the restored folder a new name should avoid all of these.

**Test.** `test_a_helper_that_knows_an_abandoned_attempt_leaves_a_restored_run_alone` in `tests/cli/test_swapped_runs.py`.

**Cost.** Two or three reads every 2 s for each abandoned copy, until its helper drains.
