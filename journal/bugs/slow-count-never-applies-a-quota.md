# A slow count never applies a quota

**Found by** the tester of the core.

**How it shows.** A user with 100 runs in a slow bucket sends a burst every 80 s, and is never refused.

**Cause.** The accountant told nothing until it had measured every run, and forgot the account between bursts.

**Fix.** The account lasts while a run is open. A quota applies as soon as it is read, with the last figures. It is read every 1.5 s during a slow look and the rest after it.

**Test.** `test_a_quota_applies_while_the_user_s_runs_are_still_being_measured`.
