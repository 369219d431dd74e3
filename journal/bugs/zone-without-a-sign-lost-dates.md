# A time zone without a sign lost the dates

**Found by** the tester of readers and exports. With `seconds since 2010-01-01 00:00:00 0:00`, which CDO reads, the exports had plain numbers.

**Cause.** The parser wanted a sign before a zone.

**Fix.** After hours and minutes, a zone needs none.

**Test.** `test_dates_are_known_in_every_usual_spelling`.
