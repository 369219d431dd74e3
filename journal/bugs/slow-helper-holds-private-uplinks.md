# A slow helper held private uplinks on a full link

This is not fixed.

**Found by** the tester of the latest changes. Release 0.3.0 has it too.

**How it showed.** 64 ranks with private uplinks sent 768 KiB each over 400 Mbit/s, which took 2.2 to 2.5 s with three helpers. Beside a fourth with a link of 3 Mbit/s, 4 of 16 bursts took over 2 s longer, up to 6.0 s. Shared uplinks kept the promise.

**Cause,** read and not traced. A sender whose own link is full [sends small parts](commit-in-doubt-on-a-full-link.md), and never takes such a copy for one that crawls. It leaves the slow helper only after two quick pings to another, which a full link does not give.

**Tried.** `simulate --full-link` has that load, with 9 Mbit/s for the slow helper.

| A copy of small parts | Seeds of 300 in which the fault adds over 2 s | Most | Worst stall of 8 `--jam` seeds |
|---|--:|--:|--:|
| Never crawls | 11 | 4.3 s | 20.8 s |
| Is judged like any other | 4 | 2.2 s | 24.1 s |

That supports the cause. But it does not end the bug, and it lengthens a jam with no fault by over 3 s, so it was not kept.

**Test.** `simulation.full_link` expects one of 400 seeds to show it, and allows 10 s at most.
