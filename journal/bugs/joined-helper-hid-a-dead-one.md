# A helper that joined by hand hid a dead one

**Cause.** A local pool's autoscaler restarted helpers only if the number of active ones was not the size that it wanted. One that had joined by hand made up that number.

**Fix.** It looks at the locks of its own processes at each survey, as it did only when the pool gave no answer. A dead helper is now restarted within a few seconds, and not up to 30.

**Test.** `test_a_pool_that_follows_its_load_restarts_a_helper_though_another_has_joined`.
