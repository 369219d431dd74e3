# `flush` succeeded in a thread whose put had failed

**Found by** an independent test of the clients, with two threads on one run.

**Cause.** A failed put was an error of the first flush alone, whichever thread made it.

**Fix.** It is also owed to the thread that made the put, and to every flush that is under way. Keeping it for all later flushes would fail a program that has handled the error and gone on.

**Test.** `test_a_thread_hears_of_its_failed_put_though_another_has_flushed_first`, which fails without the fix. The fix costs one more system call for each put.
