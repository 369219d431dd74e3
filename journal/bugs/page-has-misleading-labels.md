# Page has misleading labels

**Found by** a tester of the dashboard.

**How it shows.** The page says "Missing: writers 4" for writer 4, and "Failures borne 1 of 1" when none has happened. It gives an address for a helper's name, shows 4 of 13 alerts with no count of the rest, and omits the windows of a run whose steps are deleted.

**Cause.** The labels' wording.

**Fix.** They read "writer 4" and "Failures it can bear". A cause names the helper, the alerts have a count, and a run with no steps left names its windows.

**Test.** `test_the_page_names_one_missing_writer_in_the_singular`, `test_the_page_names_the_windows_of_a_run_whose_steps_are_gone`, `test_the_page_counts_the_steps_of_a_run_whose_ledger_does_not_answer`, `Board.ACauseNamesAHelperAndNotItsAddress`.
