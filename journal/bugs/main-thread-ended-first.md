# A process never ended after `pthread_exit` on its main thread

**Found** as a lead of an independent test of the clients, and confirmed by a test.

**Cause.** Such a process exits when its last thread ends, and the threads of an open pool never do. They block every signal, so only SIGKILL ended it.

**Fix.** The end of the main thread starts a thread that looks in `/proc` five times a second. Once only the library's threads are left, it calls `exit(0)`, as glibc would have. It compares the kernel's count of threads,
since a listing can miss one that starts meanwhile. The main thread cannot do the waiting, since another may be joining it.

**Test.** `test_a_process_whose_main_thread_has_ended_ends_with_its_last_thread` and `test_a_process_ends_with_its_last_thread_without_proc`, which hang without the fix.

**Cost.** None for other programs. Without `/proc` it compares the library's own count of threads with the one that glibc keeps for debuggers. With a C library that exports none, such a process still hangs.
