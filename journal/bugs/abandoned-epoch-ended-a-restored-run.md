# An abandoned epoch ended a restored run

**Found by** a tester of upgrades and restores. An idle run was restored from a backup and went on. A helper then restarted, the ledger was taken for parked at a snapshot that did not exist, and seven saved blocks were gone.

**Cause.** A restored chain uses epoch numbers again. The tombstone of the abandoned attempt came back from the journal, and outranked the live epoch by its number.

**What failed.** The first fix kept a copy from *teaching* until the store had shown its opening. A tester of the fixes found other teachers: a backup of etcd, a member that woke, a folder that was away for 5 s, and epochs of 0.3.0, whose openings have no id.
Numbers that never recur would need a file outside each run's folder for good, and a restore of the whole store would undo that as well.

**Fix.** The guard is now where votes are dropped, whoever brings the news.

- A copy gives up its votes for an epoch of another opening only once the run's folder shows both. If the folder has only the copy's, its helper puts the pool back on that chain.
- Two epochs of different openings whose spans of numbers overlap rule each other out. Neither replaces the other, except through etcd.
- An opening now carries its own id, which tells it from those of 0.3.0.
- A link in `.removed/` that is another copy's, with no snapshot or step beside it, bars nothing. Nor do packs that restarted holders have repeated there, if the link is a parking. It moves to `abandoned/`.

**What is left.** If both attempts ran under 0.3.0, their later epochs cannot be told apart.
What a backup of etcd or a member that is cut off did to such a run has [an entry of its own](restored-run-was-refused.md).

**Tests.** `tests/cli/test_restored_runs.py`, `test_a_helper_that_knows_an_abandoned_attempt_leaves_a_restored_run_alone` and `Chain.AnOpeningOfThisReleaseHasNoEpochWithoutItsId`.

**Cost.** Up to six reads every 2 s for each abandoned copy, until its helper drains. A member that has missed both a parking and the next opening could at first not drain while the store was down, as a tester of the fix found. Its fellows now tell it the parking too: `test_a_member_that_missed_a_parking_and_an_opening_drains_while_the_store_is_down`.
