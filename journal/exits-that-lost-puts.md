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

**What is left.** An independent test found that a watchdog thread's `exit(1)` cannot end a process whose `exit(0)` waits without limit in an outage. 598ee29 ended at once.
The first thread holds the list of pools for its whole wait. It could wait in slices, but must then not end with 0 ahead of the watchdog. That was not tried.
`test_a_watchdog_s_exit_ends_a_process_whose_own_exit_waits_in_an_outage` is expected to fail. It waits 6 s, so a fix that uses the 60 s of a failing exit must lengthen it.
