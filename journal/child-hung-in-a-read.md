# A child hung if it was forked while other threads read

**Found by** an independent test of the readers, once in 600 forks. With eight threads reading from S3, 3 of 1,242 children hung, all on the lock of the S3 client.

**Cause.** A child may go on using its parent's readers, but inherited their locks as they were. A folder store and a run's static fields had such locks too, and held them during I/O.

**Fix.** These share one lock, which `fork` takes, and none holds it during I/O. No child hung in 4,192 forks after that.

**Test.** `S3Faults.AChildMayBeForkedWhileOtherThreadsRead`, which failed in 2 of 4 runs without the fix.

**Cost.** Threads that first need a run's static fields at the same time each read that manifest.

**What is left.** OpenSSL has locks of its own, which `fork` does not take. A first version of the test forked during the process's very first requests, and about 1 run in 6 hung there. The test now reads once before it starts its threads.
A TLS handshake may do the same, and was not tried. `test_a_child_may_be_forked_during_the_first_requests` is expected to fail.

One remedy has been tried. It drives each request with `curl_multi_perform` and `curl_multi_poll`, and makes `fork` wait while any thread is in the first. Without it a child hung within five rounds in 4 of 4 runs, and with it none did in 320 rounds.
It is not in the tree: it changes every S3 request of the helpers too, and has been neither timed nor tried with TLS.
