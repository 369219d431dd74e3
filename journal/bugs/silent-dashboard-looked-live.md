# The page looked live while its dashboard was paused

**Found** by an independent test in a browser.

**Cause.** The page learnt of the silence only from a request's timeout of 15 s.

**Fix.** Once an answer is 1.5 s late, the page says so, clears the tiles and dims the table, and goes on waiting.

**Test.** `test_the_page_says_at_once_that_its_dashboard_is_silent`. It cost nothing that was seen.
