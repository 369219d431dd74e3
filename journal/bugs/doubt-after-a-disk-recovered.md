# A send ended in doubt just after another helper's disk had recovered

**Found by** CI, at ce02b12b, in `test_soak[1-5]`.

**How it shows.** One helper's reads fail for under a second, while a member of the ledger drains. A few tenths of a second after they work again, another helper
is cut off. One send of 4,829 then ended IN_DOUBT after 1.9 s. No other promise was broken.

The first four rounds of that seed were run 16 times at once on a busy machine. At ce02b12b all passed, but three had answers of 1.0 to 1.8 s. At ef4b6d2e one
broke a promise for the same run, and which one was not recorded.

**Cause.** Not traced. A disk is distrusted for 5 s after a failure, so a guess is that the pool still counts two helpers as faulty.

**Not fixed,** and no fix was tried. The test is unchanged, so it can fail now and then. No test shows the bug every time.
