# `exit` from a signal handler hung

**Found by** an independent test of the clients. POSIX does not allow that call, but solvers make it on SIGTERM.

**Symptom.** If the signal came while `put` waited, the process hung past `exit_timeout` beside a healthy pool, and its buffered puts were not sent.

**Cause.** The exit handlers ran on top of the wait, which never went on. glibc's condition variable makes a later broadcast wait for such a waiter, so the network thread stopped too.
Reading the code showed three more faults. The signal could come while the call held a lock. A second `exit`, during the wait at exit, deadlocked on the list of pools. And an `exit` during `tidepool_free` lost that pool's puts with status 0.

**Fix.** Callers sleep on a futex, which needs nothing of a waiter. `put`, `send`, `flush` and `finish` hold signals back while they are awake, so an exit on top of them is an ordinary one. A pool stays listed until it has been freed.

The other calls may wait for a file, and must not ignore SIGTERM meanwhile. If one of them is interrupted while awake, the exit allocates nothing and waits for no lock: it polls until the other threads have saved the puts,
and fails the process if they have not in time. Further calls of that thread are refused.

**A wrong guess** was that polling would do for all calls. On a loaded machine the signal often came inside `malloc`, and glibc's own `exit` then hung in `free`. With signals held back, 750 of 750 such exits ended with 0.

An independent test then found that in a program with a second thread, a signal that is held back goes to that one, and the solver goes on putting beside its own exit. So the copy of a block, which takes most of a `put` and holds no lock, takes signals again.
In the rest of those calls that can still happen.

**Test.** `tests/writer/test_signals.py`. Its cases `waiting`, `freeing` and `exiting` fail without the fix, and `copying` failed now and then with polling alone.

**Cost.** Two system calls for each of those four calls, and two for each sleep. A signal may wait for a full pipe on standard error.
A signal inside any other `malloc`, the program's own or that of `connect`, `open` or `close`, can still hang `exit`, as it can without this library.

**What is left,** by another independent test. After an `exit` during the copy, the program's exit handlers get CLOSED from `put`, and the status stays 0. Earlier puts are saved, but the last step is missing and the run stays open.
By the code, the thread still counts as inside a call. It cannot simply count as at rest, since the bytes being copied are reserved in the buffer. No fix was tried.
`test_an_exit_handler_may_put_after_a_signal_handler_s_exit_during_a_copy` is expected to fail.
