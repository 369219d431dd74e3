# `exit` from a signal handler hung

**Found by** an independent test of the clients. POSIX does not allow that call, but solvers make it on SIGTERM.

**Symptom.** If the signal came while `put` waited, the process hung past `exit_timeout` beside a healthy pool, and its buffered puts were not sent.

**Cause.** The exit handlers ran on top of the wait, which never went on. glibc's condition variable makes a later broadcast wait for such a waiter, so the network thread stopped too.
Reading the code showed three more faults. The signal could come while the call held a lock. A second `exit`, during the wait at exit, deadlocked on the list of pools. And an `exit` during `tidepool_free` lost that pool's puts with status 0.

**Fix.** Callers sleep on a futex, which needs nothing of a waiter, and each thread notes whether it is inside a call and awake. If it was asleep, the exit is an ordinary one. Otherwise the exit allocates nothing and waits
for no lock: it polls until the other threads have saved the puts, and fails the process if they have not in time. Further calls of that thread are refused. A pool stays listed until it has been freed.

Blocking signals during calls was rejected. A call that is stuck on a mount or a full pipe would then ignore SIGTERM and Ctrl-C.

**Test.** `tests/writer/test_signals.py`. Its cases `waiting`, `freeing` and `exiting` fail without the fix.

**Cost.** If the call was awake, the run is not checked for gaps. If it also held the connection's lock, buffered puts are lost, with status 120 after `exit_timeout`, or 60 s.
A signal that interrupts the program's own `malloc` can hang any exit handler, with or without this library.
