# A child hung if it was forked while other threads read

**Found by** an independent test of the readers, once in 600 forks. With eight threads reading from S3, 3 of 1,242 children hung, all on the lock of the S3 client.

**Cause.** A child may go on using its parent's readers, but inherited their locks as they were. A folder store and a run's static fields had such locks too, and held them during I/O.

**Fix.** These share one lock, which `fork` takes, and none holds it during I/O. No child hung in 4,192 forks after that.

**Test.** `S3Faults.AChildMayBeForkedWhileOtherThreadsRead`, which failed in 2 of 4 runs without the fix.

**Cost.** Threads that first need a run's static fields at the same time each read that manifest.

## OpenSSL's locks

OpenSSL has locks of its own, which `fork` does not take. A child that was forked during the process's first requests hung there in about 1 run in 6.

**Fix.** Each request is driven with `curl_multi_perform` and `curl_multi_poll`, as `curl_easy_perform` does inside. `fork` waits while any thread is in the first (`ForkDelay`), and not while one waits for the server.
Making and ending a connection, MD5, and the end of a thread that has used OpenSSL delay it too. Warming OpenSSL up once was not chosen, since every later use takes its locks as well.

**Test.** `test_a_child_may_be_forked_during_the_first_requests`. Its program hung in 2 of 12 runs before, and now in none of 1,500, nor of 300 over TLS.

**Cost.** A listing takes the same CPU time, 1.0 to 1.4 ms against 1.1 to 1.6. A fork waits for the computing that is under way, such as a part of a TLS handshake.
