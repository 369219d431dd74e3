# Helpers aborted when no thread could be started

**Found** by the tester of open leads. Four helpers of one account, with `ulimit -u` 64 above their idle use, met a burst, and most ended with SIGABRT.

**Cause.** Crews, listings of shards and three other calls of the store started threads on demand, and nothing caught the exception. Nor did anything catch a failed allocation in a worker.
Where the decoder of files caught one, it called the file damaged.

**Fix.** A crew that gets no further thread works with those that it has. A helper starts one for each lane, each journal's crew and etcd before it serves. A crew with none at all, as in a rank,
does the job on the caller's thread. Calls that fan out run one after another when they get no thread. An exception in a worker's job that gives a `Result` is that job's error, which is retried like a fault of the store.

**Still open.** An allocation that fails on the event loop, in the codec, or in a job that gives no `Result` ends the helper. A tester ended all four of a pool with `RLIMIT_DATA` 40 MB above their idle use, and eight blocks of 8 MB.

**Tests.** `tests/faults/test_thread_limit.py` and `tests/async/offload_test.cpp`.

**Cost.** About ten more idle threads in a helper. With no thread to spare, the check that a shard creates files exclusively tries its two creates in turn, and not at once.
