# Page miscounts steps

**Found by** a tester of the dashboard.

**How it shows.** The page's count of steps is too low for blocked runs, and too high after deletion.

**Cause.** The page counts deleted steps. The low count has not been traced.

**Not fixed.** `test_the_page_counts_only_the_steps_that_are_kept` is expected to fail.
