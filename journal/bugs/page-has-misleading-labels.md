# Page has misleading labels

**Found by** a tester of the dashboard.

**How it shows.** The page says "Missing: writers 4" for writer 4, and "Failures borne 1 of 1" when none has happened. It gives an address for a helper's name, shows 4 of 13 alerts with no count of the rest, and omits the windows of a run whose steps are deleted.

**Cause.** The labels' wording. The test covers only the first.

**Not fixed.** `test_the_page_names_one_missing_writer_in_the_singular` is expected to fail.
