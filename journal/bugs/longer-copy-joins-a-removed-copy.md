# A longer copy of a run joins the ledger of a removed copy

**Found by** a tester of the fixes.

**How it shows.** `jet/spin` is idle with steps 0 and 1. It is copied to `jet/exp`, where a job adds steps 2 to 5, and `jet/exp` is removed. The spin-up is run one step further, goes idle,
and is copied to `jet/exp` again while the pool still has the first copy. A job sends steps 3 to 6. All are SAVED and `close` succeeds, but the store has only 0, 1, 2 and 6.
Under another name the second copy works.

**Cause,** from reading the code. [The check for an earlier copy](copy-passed-for-the-run.md), `is_earlier_copy` in `helper/ledger/chain.cpp`, compares only the numbers of links.
The spin-up's own chain has reached the number at which the first copy was opened, so it passes for that copy, although its link of that number has another id.

**Fix.** Each epoch carries the id of the link that took its ledger out of the store, and the folder must have that very link. A copy is also refused while files of another copy's steps are aside under its name.

**Test.** `test_a_longer_copy_does_not_join_a_removed_one` in `tests/cli/test_swapped_runs.py`, and `Chain.ALongerCopyTakesNothingThatAnotherHasLeftAside`.

**Cost.** Epochs have one more field, at the end. A ledger that an earlier release has moved is compared by number alone until it is next resumed.
