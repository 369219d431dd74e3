# An earlier copy of a run passed for the run that had gone on from it

**Found** by the tester of the record. A job on a second copy of an idle run joined the removed first copy's ledger, and its SAVED steps were never published. What the first had left in `.removed/` closed a later one.

**Cause.** A copy keeps its uid, so two copies under one name are one id.

**Fix.** The link that takes a ledger out of the store is created in the folder itself. A folder that lacks it is an earlier copy: links and snapshots go aside, and `open` refuses it and asks for another name.

A new uid for each copy would spare that refusal, but means rewriting a declaration, which everything else takes never to change.

**Test.** `test_an_earlier_copy_is_not_taken_for_the_run_that_went_on_from_it` in `tests/cli/test_reused_names.py`. The tester's two scripts now end in their set-up, with that refusal.

**Cost.** A listing for each link of a run that has been resumed.
