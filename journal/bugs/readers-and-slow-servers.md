# Readers gave up on throttling, and could not give up on a hang

**Throttling.** Three seconds of `503 SlowDown` ended an export, since every S3 call had five tries within 1.5 s. That suits a
helper, which keeps its data and tries again, and must not tie up a thread. A reader has no outer loop. So the one who opens a store
says how long throttled rounds go uncounted: two minutes for readers, and none for others. Other 503s still get five tries,
since they may mean that the server is down.

**Hangs.** A wait looked at its deadline only between requests, and Python runs no signal handler inside a library call.
A deadline passed down to libcurl was considered. It would not have served Ctrl-C, which needs a return to Python, and a
`KeyboardInterrupt` raised in a ctypes callback is lost. So the call runs on a thread that its caller can leave behind.

Python waits in slices of 0.1 s. Had each slice been cut short as C's wait now is, a store that takes over 2 s to answer would never
have been heard, whatever the timeout. So Python uses `tidepool_results_run_poll`, and sets one limit on the whole wait.
The 2 s of grace let `timeout=0` still find a step that is there.

Python's calls on a folder take no thread, so they are still not interrupted on a mount that hangs.
