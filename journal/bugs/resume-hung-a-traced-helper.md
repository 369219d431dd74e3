# Resuming a helper that a tracer held hung it for ever

**Found by** CI, at ef4b6d2e, in the main job under AddressSanitizer.

**How it showed.** A helper logged that it had drained and did not exit, so `scale` failed after 120 s.

**Cause.** `scale` and `down` sent SIGCONT to every helper that looked paused, also to one that a tracer held. The leak check at exit is a tracer. It
attaches to each thread, which sends that thread SIGSTOP, and waits for the stop. SIGCONT discards a SIGSTOP that is still pending. The tracer then
waited for ever with the main thread held, so the alarm that ends a drained helper could not act. With SIGCONT sent
whenever the helper was in a tracing stop, 4 of 10 drained helpers hung. Without it none of 10 did.

**Fix.** A helper that has drained gets no SIGCONT while a tracer holds it. The first fix spared every traced helper, and its tester showed that `down` then
waited in vain for one that was stopped under `strace`.

**Test.** `ProcessTest.ATracedHelperIsResumedOnlyUntilItHasDrained`.
