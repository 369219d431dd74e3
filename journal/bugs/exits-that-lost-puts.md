# Four ways of ending lost buffered puts

**Found by** an independent test of the clients.

| Way | Cause | Fix |
|---|---|---|
| Several threads exit at once, as at `STOP` under OpenMP. The status was 0 | In glibc each takes the next exit handler. While one waited in the library's, the others used up the rest and ended the process | The library registers 256 spare handlers. Each later thread is held in one until the puts are saved, and 10 s more for the verdict |
| An exit handler works for longer than `exit_timeout`, and then puts | The timeout ran from the library's first handler | Only the time spent waiting counts |
| Standard error is a pipe that nobody reads | The library's own line raised SIGPIPE | That signal is blocked for the line, and taken back |
| Python: a global's `__del__` puts | NumPy's `ctypes` attribute imports a module, which fails at that stage | The address comes from the array interface |

One handler that registers the next would not do for the first: threads that leave a barrier together overtake it. Nor may a later thread be held for ever, since another handler may join it.

**Tests.** `tests/writer/test_signals.py`, and `test_a_global_may_send_as_it_is_destroyed`. Each fails without its fix.

**Cost.** 8 KB of handlers. If a handler joins a second thread that has called `exit(0)`, the exit takes 10 s.

## Exits that hung, or could not send

An independent test found the first two, which came with the fixes above. The third was found by reading the code.

| Symptom | Cause | Fix |
|---|---|---|
| A watchdog's `exit(1)` did not end a process whose `exit(0)` waited in an outage | The first thread held the list of pools for its whole wait, which had no limit | It waits in slices. A thread that fails takes the lead, and with it come the 60 s of a failing exit and its status |
| After a signal handler's `exit` during a copy, exit handlers got `CLOSED` | The copy counted as a call that may hold a lock | It holds none. Its room in the buffer is kept by thread, and freed if that thread enters the library again |
| An exit never ended beside a thread that went on putting, as when another thread takes a signal | It waited for an empty buffer | Other threads' puts wait up to 2 s each, and through the verdict. They are not stopped, since the buffer's puts may need their blocks |

At first one put could still slip in during the verdict, which gave a false 120 in 3 of 8 runs. The verdict now leaves again after such a put.
An independent test found that the first thread still ended with 0 if an exit handler held the watchdog up. It now takes over that status.

**Tests.** The three are in `tests/writer/test_signals.py`, and each fails without its fix.

**Cost.** A watchdog ends the process after up to 60 s, where 598ee29 ended at once and dropped the puts.

## An exit inside `malloc`

A handler that has interrupted `malloc` holds a lock that saving the puts needs. A trial build that never allocated still hung, in glibc's `exit`, which frees the list of handlers once there have been over 32. The spare handlers alone are more.
POSIX does not allow that call, and the puts cannot be saved. But the process can end, and say so.

| Way to see it | Outcome |
|---|---|
| A connection's thread counts signs of life from the exit | It may be waiting for the same lock, and has gone if the pool is closed |
| A thread for the purpose | Every process would have one more, for its whole life |
| A timer that sends SIGKILL | It says nothing, and kills a job that was suspended during its exit |
| The exiting thread takes each arena's lock, by `mallinfo2`, under a timer's signal | Chosen |

The signal's handler counts ticks in which the thread has done no work. After 16 of them, which is 4 s, it prints a line and calls `_exit`, with 120 in place of 0. A sound program is through before the first tick, and keeps all its exit handlers.
`test_exit_from_a_signal_handler_that_has_interrupted_malloc_ends` shows it. An exit handler of the program's own that allocates, and runs before the library's, hangs as it would without the library.

## Workers of Python 3.13

An independent test of the clients found that a forked worker which had lost a put exited with 0. That version runs finalizers after the worker's status is settled, and ignores their `SystemExit`.
The finalizer now reads that status from its caller's frame, and ends the worker itself if a 0 would hide a loss. That rests on private names of `multiprocessing`.
`tests/writer/test_python_endings.py` imitates this ending under an earlier Python, and fails without the fix. The real 3.13 was run by hand.
