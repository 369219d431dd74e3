# A stripe's sender replaces what it loses

**Problem.** The loss of one of eight failure domains in a burst that fills the helpers' links added 4.4 to 5.7 s to a stall of 10 s, and some sends ended IN_DOUBT. [Making repair yield](repair-shares-the-links.md) broke the promise on a second loss.

## The roofline

A domain that is lost after a time t holds what its link took in t. Until then the pool had eight links, so it is t/7 ahead of one that lacks the domain from the start. Seven links share the repair.

| Who replaces a lost record or parity | Transfers | Added stall | At t = 4 s |
|---|--:|--:|--:|
| The holders: five fetches and a copy, or six copies | 6 | 5t/7 | 2.9 s |
| The parity's holder, which fetches the record from the sender and copies it | 2 | t/7 | 0.6 s |
| The sender, with the record and a new parity | 2 | t/7 | 0.6 s |
| **The sender, with only the lost part, which takes its place in the stripe** | 1 | 0 | 0 |

Only the first and the last were built. The last also uses no helper's outgoing link, on which credit and progress travel.

## The design

[The protocol](../docs/protocol.md#repair-from-the-sender) has the rules. The reasons:

- **Holders ask, and the sender watches nobody.** Only they know what is not yet stored. A pause of under a second costs nothing, since they do not suspect a helper sooner.
- **The sender's answer proves nothing.** A receipt names a block, and a stripe needs the very bytes, so the holder asks the successor itself.
- **The turn is a fixed 1.5 s.** P1 allows 2 s and three times the time of a link. A helper does not know its link's rate, so only the 2 s can be spent safely. They cover the 1 s that eight domains need late in a burst of 9 s.
- **The successor is noted only in memory.** After a restart the parity's holder rebuilds the record, which is slower and as safe.
- **No turn where the helpers' links had room.** There the senders' links are the limit, so a resend would add t/8 and a rebuild nothing.
- **Parities are not kept.** The sender computes one again from the records.

## Measurements

`simulate --peak` and `--peak-unkept`, on the simulated clock. A seed ends at its first doubt, or once it has added 2 s.

| Design | Seeds | In doubt | Added over 2 s | Most added by the others |
|---|--:|--:|--:|--:|
| Before | 16 | 4 | 1 | 1.8 s |
| Only: a record that has lost a partner waits for its copy before it is written, and fetches wait while their link answers | 16 | 4 | 4 | 1.4 s |
| **And the sender's turn** | 48 | 0 | 0 | 0.8 s |

So the second row gains nothing by itself. It is there because the sender's turn would otherwise begin with every holder writing its whole step. The turn without it was not timed.
`--lost-domain` had no doubt in 160 seeds.

Real processes, in the setting of `./run bench peak-faults`. These are single runs on four cores of a busy machine, and every cell was verified.

| Domains | Fault | Stall | Visible after | Exposed for |
|--:|---|--:|--:|--:|
| 7 | None | 10.2 s | 12.0 s | |
| 8 | A kill at 4.3 s | 10.8 s | 13.0 s | 2.8 s |
| 8 | A kill at 7.7 s | 10.0 s | 13.6 s | 2.0 s |
| 8 | A pause at 4.3 s | 10.7 s | 12.4 s | 2.5 s |
| 7 | None, in a later series | 10.8 s | 12.4 s | |
| 8 | A cut at 0.9 s | 10.2 s | 11.8 s | Under 1 s |
| 8 | A cut at 6.1 s | 10.1 s | 13.8 s | 2.0 s |
| 8 | A pause at 7.8 s | 10.2 s | 16.4 s | 1.8 s |
| 18 | None | 14.0 s | 17.7 s | |
| 19 | A kill at 5 s | 14.4 s | 18.1 s | 1.4 s |
| 19 | A pause at 5 s | 15.0 s | 17.6 s | 1.2 s |

No send ended in doubt, and no answer took over 1.4 s. The late pause added 4.0 s to the time until the step was visible, which misses the aim of 3 s and was not traced.

## Wrong guesses

- That the sender may tell a record's successor who has the parity, as it tells a first holder. A sender that woke from a pause named a parity that had been dropped, and the record stayed on one disk. One seed in 500 of `--resends` showed it. Now the parity's holder says so itself.
- That the whole table could be timed with seven to ten pools side by side on 32 cores. They disturbed each other so much that 68db1369 stalled for up to 31 s with no fault, and the runs of this design did not end in their time. Time one pool at a time.

## What is left

**What the senders do not replace still costs six transfers.** That is so if a machine's burst exceeds its uplink's memory, if the uplinks are private or have ended, if the stripe has no domain to spare, and for what 1.5 s do not cover.
The holders then repair at full speed, as before.

They could yield instead. To add under 2 s they would have to wait for about twice the time of a link, and then repair at the roofline. A third of the links, which is the least that P1 allows, would still add 2.4 s.
Both need the link's rate, and a repair that is near its roofline. It is not, and with `--failures 2` it [once outlasted P1's time](bugs/repair-filled-slow-links.md).
