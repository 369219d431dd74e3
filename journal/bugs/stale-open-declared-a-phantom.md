# A helper that woke from a pause declared a finished run again

**Found** by the tester of the record. The run had been renamed, so its name was free. The empty phantom became the simulation's newest run.

**Cause.** A request has no age, and the helper found old ones in its sockets.

**Fix.** A helper notices that its loop has stood for over a second. For half a second it then refuses to declare a run or to close one by name, and callers that still wait ask again. A request that the network alone delays for a run's whole life is not caught.

**Test.** `PauseWatching.RefusesOnlyJustAfterAPause`.

**Cost.** Two timers in each helper.
