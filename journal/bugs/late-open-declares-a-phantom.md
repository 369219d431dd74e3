# A helper that was cut off declares a renamed run again

**Found by** a tester of the fixes. Release 0.3.0 passed six such cuts.

**How it shows.** Each of four helpers has a network namespace, and one's packets are dropped for about 3 s. Meanwhile 24 jobs each open the run `work` of a simulation of their own through the others,
send a step and finish, and each folder is renamed to `final`. When the link returns, TCP delivers the old requests, and that helper declares `work` anew.
The empty run is then the simulation's newest, so readers of the name get no steps, and a job with other fields gets `Conflict`.

**Cause,** from reading the code. [The watch for pauses](stale-open-declared-a-phantom.md) sees only a stopped event loop. `Opener::prove` and `Opener::enter` take a request that is late in the network,
or in the store, as fresh. Release 0.3.0 answered from the closed run in its directory, where `prove` now sees that the folder has gone.

**Fix.** After it has seen that the name is free, a helper asks back along the chain of calls whether any sender still waits. `close` does the same. That replaces the watch for pauses. A time stamp in the request would need clocks, or a round trip for every open.

**Test.** `test_a_late_open_does_not_declare_a_renamed_run_again` in `tests/cli/test_stale_requests.py`.

**That left** a helper whose own write of the declaration was held up for the run's whole life, since no store can withdraw a request.

**How it ended.** A run now takes [two writes](../one-layout.md), its declaration and then a pointer, and the helper asks again between them. Whichever is late lacks the other. `RunNames.ALateDeclarationIsNoRun` and `ALatePointerIsNoRun` test that.

**Cost.** Four round trips within the pool for a new run. A late pointer leaves a folder with one small file, which is no run.
