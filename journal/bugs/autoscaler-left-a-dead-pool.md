# The local autoscaler restarted nothing once every helper was dead

**Found by** reading the code, and then shown by killing all the helpers.

**Symptom.** A pool with `--min` and `--max` stayed dead.

**Cause.** The autoscaler acted only on a survey, which takes a helper that answers.

**Fix.** While there is no survey it looks every 3 s for processes that have died, and if any has, brings the pool back to its latest size. A hook is not called then, since nothing says how many helpers there are.
If etcd has died as well as every helper, the pool counts as stopped, and needs `up`.

**Test.** `tests/scaling/test_autoscale.py::test_a_local_pool_whose_helpers_have_all_died_comes_back`, which fails on 598ee29.

**Cost.** None.
