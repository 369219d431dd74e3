# Append by more ranks splits the run

**Found by** a tester of the connectors.

**How it shows.** If one rank creates an ADIOS2 file and all ranks then append to it, they open different runs and the job dies. The first rank's later steps are saved, but cannot be published.

**Cause.** Each process names the run by its own count of opens.

**Fix.** A process passes over each name whose run is finished, closed or declared otherwise. None of these can be the present opening's run, since that needs a step from this process before it can finish.
Agreeing through the communicator was not chosen: the engine has none during `Open`, and no later call may wait for another rank.

**Test.** `test_random_calls`, whose openings have one rank, the other, or both.

**Cost.** Up to two refused opens for each run that is passed over. A second job with the same `Run` now gets `RUN.2`, where it got an error.
