# A token's order that came late hit the next run

**Found** by the tester of windows and deletion: a paused helper carried out `rm --all` again, on the run that the user had made since. By the code, an `expire` could likewise bring a withdrawn rule back.

**Cause.** The order named a simulation, and each helper that got it chose the run when it came to it.

**Fix.** The command first asks which run is meant. Its order has that run's uid, its count of steps, whether it was closed, and how often its rule had changed. Each change of a rule is one exclusive create.

**Test.** `Order.ThatComesLateReachesNothingNewer` and `Order.ThatComesLateBringsNoRuleBack`.

**Cost.** One more call for each command, and a file for each change of a run's rule.
