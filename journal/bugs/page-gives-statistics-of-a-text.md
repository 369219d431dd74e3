# Page gives statistics of a text

**Found by** a tester of the dashboard.

**How it shows.** The text "converged" has a mean of 106.3 on the page.

**Cause.** The page treats a text as an array of bytes.

**Fix.** The page shows the text, by the code that `show` uses.

**Test.** `test_the_page_gives_no_mean_of_a_text`.
