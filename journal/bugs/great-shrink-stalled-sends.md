# A shrink to an eighth stalled sends for 2.1 s

This is not fixed, and no test shows it.

**Found** in the project's own [runs at scale](../scale-runs.md), with `--failures 2` and 160,000 ranks, as 1,024 helpers became 128. No helper was faulty, and no answer was late or in doubt.

**Tried.** Stale views were suspected, but [made no difference](../leads-crowds.md#a-large-shrink-with-two-failures-stalled-for-21-s) on one machine.
The same shrink was then played on the simulated clock, beginning up to 0.3 s before a burst of 4,000 ranks with shared uplinks. Computing took no time, and no block of two seeds waited over 0.18 s.
Nor did one when 256 helpers became 32, with turns of 0.1 ms, and up to 2 s before the burst.

So the protocol's own waits do not explain it at that number of ranks. That leaves the CPU of the helpers that stay, which each get eight times the messages while they take over ledgers and records. That is not proved.
