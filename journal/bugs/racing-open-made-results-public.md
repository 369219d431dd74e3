# Two opens of one new name made a user's results public

**Found** by the tester of users and quotas. A token and the pool's own file opened one new name within milliseconds. Where the token won, about half of the
simulations had no mark in `.private/`. Some were readable by everyone, and others not even by their owner.

**Cause.** The mark comes before the owner's file. The pool's key took a mark with no owner for a stale one and removed it, and nobody looked again.
The other way round, a user who lost the race left a mark on the pool's simulation.

**Fix.** Only the owner's file decides. A user's mark still comes first, but a mark goes only once that file names the pool. After every claim, won or lost,
`take_name` makes the marks and the folder follow the owner. The oldest helper does the same once for all names, which mends what was left open.

**Tests.** In `tests/store/owners_test.cpp`, the two orders of the race and `AUsersSimulationThatWasLeftOpenIsShut`.
`test_results_that_were_left_open_are_shut_when_the_pool_starts` replaces a test that such results stay open.

**Cost.** Nothing tells a victim of the race from a simulation of the releases before results were private, so those are closed too. Their other readers must be named with `share`.
A helper that becomes the oldest reads one small file for each simulation.
