# A block whose holders are late for its commit is placed again

**Problem.** SAVED needs [a holder's word](bugs/commit-did-not-ask-its-holders.md). On 25 machines, one of the eight with helpers was lost a second into a burst, and 24 and 9 sends ended IN_DOUBT with "no holder of the block answers".
A block with parity whose one holder has gone needs the word of the parity's holder, and of up to five more. Repair fills their links just then. `simulate --lost-domain` shows the same message.

**Design.** The rank has the bytes until it hears SAVED, so it need not wait for those helpers.

1. If no holder has answered 0.15 s after the vote, or as long again as the vote took, the helper says that the vote is decided and the holders are late.
2. The rank gives them up to 0.5 s more if that leaves it a second. Then it places the block on other helpers, as copies, ahead of the backlog. Their receipts are younger than the vote, so they are all that SAVED lacks.
3. Meanwhile it asks the old holders again, with no vote and no early end. That wins where they are only slow, or the block is large. A SAVED from a helper that lost the first race counts too.

The vote still names the old holders. The new ones write the block to the store like any other, and an assembler that misses a block asks every helper.
Nothing here depends on how blocks are grouped into pieces.

**Trials.** Seeds of `--lost-domain` with a send in doubt. Each row has those above it too, and all but the first ask the holders only after the vote.

| Change | Seeds in doubt |
|---|--:|
| 68db1369 | 13 of 64 |
| Stage the block again, with a new prepare and vote, and repeat the old commit | 28 of 64 |
| No second vote for either; three questions to a holder at once; ask for parity at once if the first holder is overdue | 3 of 64 |
| Call holders late after one vote's time instead of three | 7 of 160 |
| The new copies pass the queues; the repeat stays with its helper; a commit waits for the next attempt if the uplink's *slowest* recent prepare leaves it too little time | 1 of 160 |
| So does the commit of a block that has had BUSY, if 0.5 s of its attempt have gone; the old holders get their start | 2 of 240 |

The second row was the obvious design, and it was worse than none. It takes five more round trips on full links, and its two commits outbid each other.

Placing at once made the simulated bursts about half a second longer, since sound holders on full links are often late. With their start, the mean stall of 34 seeds was 3.48 s, against 3.49 s at 68db1369.

**Cost.** A rank keeps no more than before. On full links more blocks hear one BUSY, whose retry commits at once. Holders that are all slower than the vote can cost a block two needless copies.

**Tests.** `simulation.lost_domain` and `simulation.mended_disk`.

## What is left

In the seeds that still ended in doubt, repair overfilled the links. They dropped the commit's messages, and each loss cost 0.2 to 0.4 s. A commit now waits for the next attempt from 0.15 s on, which helps those seeds but bounds nothing.
The cure is [a repair that leaves the links room](repair-from-the-sender.md).
