# Admission in a burst of 80,000 ranks

The first design passed every small test and collapsed at scale, four times, each for another reason. Nothing was ever lost: what
broke was throughput, and P4's promise of no IN_DOUBT.

"VMs" below is 64 helpers on eight 4-core VMs, six 8-core VMs of ranks and three MinIO shards, where plain TCP carried 4.6 to 4.8 GB/s.
Each figure is one run of two bursts from 40 simulations. "One machine" is 32 cores that other jobs kept at a load of 100 to 250.

## 1. Impatient ranks

**Problem.** On one machine, 80,000 ranks of 4 KB saved 14,559 blocks in 90 s. Connecting took longer than the 150 ms after which a
rank gave a helper up, so every rank hung up and connected elsewhere, for ever. And the window was 250 ms of the measured rate, which
slow ranks lowered, until it allowed two blocks.

**Change** (bc827d2). An offer outlives its attempt. Patience grows fourfold with each silence, since two silent helpers are no single
fault. The window has a floor in bytes. Later, the first patience came to depend on how many ranks share a helper.

## 2. Who balances the queues

| Design | 80,000 ranks of 4 KB on VMs |
|---|---|
| Each waiting rank also asks its second choices; up to 600 small blocks in hand (bc827d2) | Not done in 10 s; over 12,000 IN_DOUBT; 1.6 ms of helper CPU a block |
| Helpers ask each other for room and move the tail of a queue; 32 blocks in hand (7efffab) | Worst stall 4.9 s; no IN_DOUBT; 0.85 ms a block |

The two changes were made together, so we do not know each one's share. Ranks that probe triple the connections of a burst, and in an even
burst they gain nothing. Helpers that ask cost a few messages each, move a step's blocks together, and reach new helpers that a rank with
an old view has never heard of. We had guessed that two random choices would be enough, as they are in most load balancers. They are when
a question is cheap, and here it costs a handshake.

## 3. Cutting a transfer off

A send must answer within 2 s, and may not read the user's memory afterwards. So at the cut-off the rank closed its connection, and the
next attempt asked for the missing chunks. With 8 MB blocks on VMs:

| Design | GB/s | Worst stall, s | Notes |
|---|--:|--:|---|
| Close at the cut-off | 3.09 | 23.2 | 2,109 of 16,000 blocks cut off, 1,479 timeouts |
| Put off a late grant to the next attempt; more patience after a long wait | 3.53 | 19.2 | 210 cut off |
| The same with a window of 25 MB, not 17 (960481b) | 1.95, and 3.47 on a second run | 61.1, 19.6 | In the first run one sender machine was slow, and 956 of its blocks were never saved |
| Copy the unsent chunks and let the transfer go on (1b1cc65) | 3.41 | 19.9 | Lag fell from 2.6 to 0.8 s (median) |

The bad run decided it. A closed socket still sends its buffer, so on a slow link each attempt sent again what the last had left in flight.
Letting the transfer go on is no faster on a good day, and has no such state.

## 4. The slowest sender takes every grant

With 1 MB blocks on VMs, bursts took 11 to 30 s and gave IN_DOUBT with no fault.

| Design | GB/s | IN_DOUBT |
|---|--:|--:|
| Limit the blocks in hand by the delay of the prepare round (1b1cc65) | 1.10 | 558 |
| Also limit each sending machine by how long its transfers take (6b0815b) | 2.29 | 0 |

We had guessed that the helpers' links were full. The logs showed the limit at its maximum, so they were not. Every simulation had ranks on
every sender, and offers are served in step order, so the slowest machine's ranks were always first in line. It ended up with a thousand
streams, and its commits drowned among them. The limit by delay stays as a guard, with a floor of 12. With a floor of 4 it made one
overloaded machine slower: the delay there came from waiting ranks, and only finished blocks make those fewer.

## 5. Asking too often

A rank asks again well before its turn, because only an answer shows that the helper lives. On one machine that was 14 questions a block,
and helpers that named one view by different numbers made 103,000 ranks fetch it again. Asking at half the expected wait, and less often
after a long one, gave 4 questions a block and 752 fetches. The worst stall fell from 30 to 13 s, though the machine was also less loaded.

## Whole steps in order

Serving whole steps in turn first gave a mean stall of 17.0 s in a burst of 19.2 s, no better than chance. The first two grants of a burst, made
before anyone else had arrived, moved virtual time on by two thirds of a step, which scrambled the order differently on each helper. Runs that
arrive within half a second now start level, and the mean fell to 13.0 s of 19.6 s.
