# The manual's bucket policies opened other users' results

**Found by** the tester of the operator's tools, on MinIO.

**How it showed.** The readers of `jet` could export another user's `jet.overset`. The user `anna` could read all simulations of `anna-lena`.

**Cause.** The patterns were `NAME.over*/*` and `${aws:username}-*`. Only `.over` with nothing but digits after it is kept for windows, and a user's name may have a hyphen.

**Fix.** The manual names each length of window, and parts the user's name from the rest with a plus sign. A policy has no pattern for digits alone, and reserving more names would refuse simulations that exist.

**Test.** `test_a_reader_gets_only_their_own_simulations` takes its patterns from the manual.
