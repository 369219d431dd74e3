# A pool that has moved refuses a launch's late machine

**Found** in the work on the clocks of launches.

**How it shows.** One MPICH machine opens a default run and ends. The whole pool stops, and comes back on other or restarted machines. The launch's second machine is then refused, and told to name the run.

**Cause.** Only [the time between the two](../two-launches-had-one-name.md#clocks) tells a late machine from the next launch, and no monotonic clock has lasted through the stop.

**Not fixed.** The time of day was used at first, and joined two launches when it went back. A refusal loses nothing, and a mixed step is a wrong answer.

**How it ended.** The pool no longer tells launches apart: each rank [computes its run](../computed-runs.md) from a token of its job. A launch with no token is refused at once, on every machine. `test_a_machine_joins_its_launch_after_the_others_have_gone_and_the_pool_has_crashed` shows the first, and `test_a_launch_on_several_machines_that_may_look_like_an_earlier_one_is_refused` the second.
