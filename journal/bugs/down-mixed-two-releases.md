# `down` mixed two releases

**Found by** a tester of upgrades.

**How it shows.** On a running pool of 0.3.0 with one dead helper, this release's `down` waited out its timeout, and sometimes failed.

**Cause.** It started the dead helper with its own program, which cannot join the others.

**Fix.** If the running helpers refuse it and one is dead, `down` kills them all, and starts and drains them as it does a killed pool.

**Test.** `test_down_does_not_start_a_dead_helper_beside_those_that_refuse_it`, with another key in place of another release.
