# Page gives the coarsest statistics

**Found by** a tester of the dashboard.

**How it shows.** The page gives level 0's statistics as a refined field's. It showed a maximum of 0.99 for 503.2.

**Cause.** The step's panel takes level 0's figures, and does not name the level.

**Fix.** Each level has its heading, statistics and pictures.

**Test.** `test_the_page_does_not_pass_off_level_0_as_a_refined_field`.
