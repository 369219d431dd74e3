# Private uplinks on a narrow link drowned their commits

**Found** by the simulation, whose check was then loosened. 320 private uplinks behind a link of 50 to 200 Mbit/s got IN_DOUBT with no fault, in every seed of `--wide-private`.

**Cause.** Each uplink may have a chunk on the wire, and together those take the link seconds. Its queue stayed full and dropped most frames. A commit had three calls, 0.3 to 1 s apart, and each that was dropped waited ever longer for TCP.

**Fix.** The kernel knows whether a peer's machine has acknowledged anything, which tells lost packets from a slow helper.

- A piece whose packets to two different helpers were lost goes in parts of 4 KiB, one at a time. They grow by half while they arrive within 0.1 s, and otherwise by 256 bytes. The queue then drains.
- A commit that no machine has acknowledged after 0.15 s goes to a further helper every 50 ms. That adds no work to a pool that is only slow.

**Test.** `simulate --wide-private`, with the same checks as `--wide`, passed 200 seeds. The simulation's links drop whole frames and have no congestion window, so they are harsher than TCP.

**On real TCP,** 320 private uplinks sent blocks of 64 to 256 KiB through links of 50 to 200 Mbit/s, with queues of 20 ms to 2 s. In nine runs no answer was IN_DOUBT or took over 2 s, though one took 1.997 s. A burst took 1.6 to 2.3 times
as long as its two copies need on the link. 598ee29 passed the two of these that it was given, so only the simulation shows that the fix is needed.

**A crowd that is short of CPU still gets doubt.** 6,000 private uplinks sent 4 KB each to 16 helpers, on cores that were several times oversubscribed. Of 12,000 blocks, 8, 12 and 87 had an IN_DOUBT in three runs, and the slowest
answer took 2.7 s. Beside them 598ee29 had 0, 1 and 47. A commit now [asks a holder](commit-did-not-ask-its-holders.md), which is one more round. With listen queues of 128, which overflowed 37,000 times, 8,000 uplinks took machines for dark
and went to others: the worst stall was 6.9 s instead of 3.9 s, and every block was published.

**Cost.** A sender far from the pool whose piece meets two dead machines sends that piece slowly.

**Wrong guesses.** Any acknowledgement since the commit had left was at first taken for its own. Once uplinks sent other small messages on that link, one seed in ten failed again.
Repeating only commits whose connection was not yet made left 7 of 8 seeds failing. Refusing a block when the link looks full cannot be enough either: at the start of such a burst the queue grows by 13 ms in each
millisecond, so it is empty for the prepare and full for the commit.

**What is left.** A link that drops every packet for 0.9 s from the moment that a commit leaves gives IN_DOUBT. The rank cannot tell a lost commit from a lost answer, so neither SAVED nor BUSY is sure to be true.
