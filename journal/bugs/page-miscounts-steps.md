# Page miscounts steps

**Found by** a tester of the dashboard.

**How it shows.** The page's count of steps is too low for blocked runs, and too high after deletion.

**Cause.** The count was the ledger's, which knows of no deletion, and is not read while its members do not answer.

**Fix.** The dashboard lists each run's steps in the store, on a thread that rests as the one for usage does. The count is the highest that anyone knows, less the deleted steps.

**Test.** `test_the_page_counts_only_the_steps_that_are_kept`, `test_the_page_counts_the_steps_of_a_run_whose_ledger_does_not_answer`.

**Cost.** One listing for each run on the page, every 10 s or less often.

The first test gave the page 6 s. But the thread rests twenty times as long as its listing took, so a listing that is held up for 0.3 s would use them up. It now waits for the count, which never fell without the fix.
