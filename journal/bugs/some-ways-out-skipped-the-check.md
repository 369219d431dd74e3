# Some ways out of a program skipped the check of its run

**Found** by an independent test of the clients. A job with a missing block exited with 0 and said nothing if it closed on another thread, or called `sys.exit(0)` inside `with`. Reading the code showed the same for a second connection,
and for an exception that is caught outside `with`.

**Cause.** A program's ranks may be threads with a connection each, so a close off the main thread did not vouch for the process, and nothing did later. Python took every `SystemExit` for a failure.

**Fix.** At that close the two programs are the same: one will start another thread, and one will not. They differ first at exit. So a process that has not left for good connects once more as it exits with 0,
and fails with 120 if the run has a gap. A worker of `multiprocessing` does so as it ends. `sys.exit(0)` closes as the end of the block does.

The library's exit handler ran before the program's older ones, and failed a job that completed its step from one. It now only waits for puts, and the verdict comes when the library is unloaded.

**Test.** `tests/writer/test_ways_out.py`: five ways out, for a lone process and for a launch. All ten fail on 598ee29.

**Cost.** Such a process makes one more connection at exit, unless it is alone and its steps were complete. If the pool is down, that takes 3 s.

**A wrong guess.** At first an exiting rank simply claimed to have connected once. That failed a correct launch whose ranks connect for each output, since a peer's first close then looked final. Now all of them must be exiting.
