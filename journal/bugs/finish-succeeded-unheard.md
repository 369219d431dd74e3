# `finish` succeeded although the pool had not heard of it

**Found** by an independent test of the clients. With the pool out of reach, the first call failed and the second succeeded without asking. Python made the second call by itself.

**Cause.** The watch took a run whose last step it had noted for one whose end it had told. The error could also have the code of a timeout, on which Python calls again. And the pool's answer said nothing about the end.

**Fix.** The answer to CHECK gives the last step that the members have synced, and `finish` succeeds only on that, or on the run's mark in the store. A call after a failure asks again. A silent pool is `Unavailable`.
Of two different ends [the first counts](end-was-moved.md), and the other's writer is told.

**Test.** `tests/writer/test_finish.py::test_finish_asks_again_after_it_has_failed` and the test of two ends. Both fail on 598ee29.

**Cost.** The first `finish` of a run waits for one sync on two members. `finish` of a run that an operator has closed is now an error.
