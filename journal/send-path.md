# Rebuilding the send path

## Why the old rules lost

At e6803db every rank held its own connections and grants, and helpers paced them from afar: turns, spans, soundings, rests, waves, crowds, budgets and
queue moves, with 166 named constants. Each check found a new breach of P6 among them, and each mend added a rule. They had four causes in common:

1. A helper's link carried 1.27 bytes for each raw byte, where two compressed copies are 0.27.
2. Nobody owned a sending machine's link, so nobody could see that it was full. Soundings tried to measure from the helper what one process on the machine simply knows.
3. A block picked its helper before it queued. So a slow helper held a long queue, which other rules had to find and move.
4. Everything was paid for each block: 18 to 28 frames and five syncs. Turns then spread that work out, which made 80,000 tiny blocks take 12 s.

The new path has an uplink for each machine, batches, four rules and 25 constants. [parity.md](parity.md) has the stripes.

## What each part gains

On the rig of [scale.md](../docs/scale.md): 84 GB from 10,000 ranks into 24 helpers on eight VMs. Each row is one step of one run, all within 25 minutes on the same VMs.
The floor, which only moves and syncs two copies, took 6.4 to 6.7 s for the median sender and 7.1 to 9.0 s for the slowest.

| | Median sender, s | Slowest, s |
|---|--:|--:|
| e6803db by default: raw blocks | 38.2 | 38.6 |
| New, raw blocks through shared uplinks | 35.9 | 37.7 |
| e6803db, ranks compress | 13.9 | 14.0 |
| New, ranks compress and place both copies, an uplink for each rank | 13.6 | 14.9 |
| The same with shared uplinks, first version | 8.0, 8.3 | 11.4 to 13.7 |
| Late after six times the usual wait, not three | 8.9, 8.9 | 12.2, 9.9 |
| And equal time for each helper | 7.5 | 11.0 |
| And parity | 5.2 | 9.6 |

So compressing on the rank gains 2.7 times, the shared uplink 1.8 times, and parity 1.4 times. Private uplinks gain nothing over the old rules: 10,000 senders poll for credit, and
connect anew for each block. The slowest sender is always one or two VMs whose links are weak at the time.

Batches are what the crowd gains by. 80,000 blocks of 4 KB stall about 1 s through shared uplinks, 6.2 s at e6803db, and 26 s with private ones.

## Wrong guesses

**"Least loaded" by bytes in flight.** The floor does that with 32 segments among 8 machines. An uplink has about four copies under way among 24 helpers, so nearly all
tie at zero, and the tie-break made it a round robin. Machines whose copies took 33 ms got 1,357 of them, and one at 138 ms got 1,067. Now each helper gets an equal share of the sender's *time*,
and all took 69 to 90 ms. Weighting by the square of the time was worse: 8.0 s against 7.5.

**Three times the median is late.** The median wait was 55 ms and the 95th percentile 150, so one healthy copy in twelve was hedged, and its helper rested. Six times cut that to a third. By itself it made the
burst *slower*, because the false hedges had been the only thing that steered bytes away from slow machines.

**A longer queue helps weak senders.** A slack of 100 ms instead of 50 gave 9.0 and 11.1 s, and CUBIC instead of BBR 8.4 and 10.2, against 8.9 and 12.2. Both are within the scatter, and neither was kept.

**The helper knows when to come back.** Its rate is a floor's worth at the start of a burst, so it sent ranks away for 0.5 s from an idle pool: 256 private uplinks on one machine took 0.72 s where shared ones took 0.27.
A sender now waits at most a third of what it has waited.

**Hedging is cheap.** 80,000 private uplinks collapsed the pool: not all blocks were saved within 120 s. Lateness closed control links, third tries went to the seeds, every failure fetched a view, and a commit in doubt
staged its block again at once. Ending those gave 61 s. Staying put while *every* helper is silent gave 26 s, with 27,217 answers in doubt. One rank of those 80,000 never finished: the clock was read twice,
and a pause that ended in between got no timer. The simulation cannot find that, since its clock stands still within a call.

**Beats are free.** At 100 ms, they and their timers were most of the wake-ups of 6,667 waiting ranks on four cores. At 200 ms with one timer, the crowd's median step went from 0.97 to 1.04 s down to 0.93.

**0.9 s is enough for any commit.** With 448 helpers draining at once on eight small VMs, 93 answers were in doubt. A rank whose prepare was slow now answers BUSY, and commits at the start of its next attempt.
On four VMs of 8 cores the swings then had none. On four of 4 cores, 512 helpers are starved of CPU, and 24,225 were in doubt; that was not repeated after the rule was widened.

**Putting a commit off is free.** That rule assumed that the retry finds its STAGED waiting. A retry with other values, or after 2 s, stages again, and was put off again for as long as the ledger was slow.
One seed in 120 of `--hog` showed it. A block is now put off once, and only if the attempt has used 0.5 s.

**One limit for every wait.** When two helpers are slow the limit rises, up to 1.4 s. In a saturated pool all are slow to *sync*, and that gave a cut-off or distant helper as long for its credit and for each part:
three of 84 `--long-queue` and `--shrink` seeds added 2.05 to 2.36 s. Now only others' waits for the same thing raise it, and the worst of 180 such seeds is 1.54 s.

**A late copy should be cancelled.** Its hedge may meet the slow helper, and so lose to it. A lone copy whose bytes have arrived costs nothing more, so it now stays in the race.

**A pause should grow with each failure.** After a shrink from 128 helpers to 16, an uplink with an old view finds the living ones by trial, and pauses of 2 ms times the failures add up as their square.
The swings' test once stalled a late block for 3.1 s there, which fits 55 trials. A helper that fails for the first time now costs 2 ms. In a shrink from 128 to 8, the worst stall fell from 0.84 s to 0.13, in one run each.

## The full load

[scale-runs.md](scale-runs.md#the-second-try) has the run, which was made once. With 256 helpers or more, the median sender took 6.0 s and the floor 6.7 s. The floor was slower into 96 machines than into 64, so the
network between the VMs' hosts, at 16 to 20 GB/s, is the roof: 105 GB cannot cross it in 5 s. With 64 helpers it took 7.2 to 8.8 s against a floor of 5.4. There each machine has one helper, and so one
thread that reads and checks 1.6 GB. We take that to be the limit, since "the helpers are busy" was the commonest reason for BUSY, but did not profile it.

On the rig, the worst stall is half of e6803db's with `auto`, where a third was wanted. The floor for the bytes with parity is 4.3 s for the median sender and 4.8 s for the slowest, so a third, 4.7 s, needs fewer bytes.

## Departures from the design

| Designed | Built | Why |
|---|---|---|
| Under `auto`, helpers compress what fits the window | The rank always compresses | After idling the window is 128 KiB, so a real block never fits. A block that does fit takes the rank microseconds, and a hop less |
| A `put` commits in advance | It takes the path of a `send` | That saves one round trip of a call that nobody waits for, and would add a state in which BUSY is forbidden |
| A loser gets probes | It rests, twice as long each time | A small probe passes on a slow link or disk, and a large one is a copy. The cost is one hedge for each rest |
| Rate times the least latency and 50 ms | Twice the least latency | A disk syncs one group while the next gathers. With once, a window on 120 ms syncs grows by its floor each round, and not by a factor |
| Beats every 50 ms, and 300 ms of silence | 200 and 500 ms | See above |
| One helper for 16 blocks | For 32 | Drains, strays and manifests add files. The rig has 0.045 a block |

Holders check that a record decodes without decoding it: the arithmetic cannot fail, so the check walks the widths of the bit planes and skips them.

## A better ratio, and straight to the store

`small` has 1.2 times the ratio on the generator's field. With two copies it gave 7.65 s against 7.5, for 105 CPU-s of the helpers against 97, since its check must undo the entropy coding. So `fast` stays the default.
It did shorten the time from due to visible, from 21 s to 15 to 17.6, because the store sets that. Helpers doing that stage before write-back was not built.

Writing straight to the store was not built either. The rig's four shards take 7 to 9 s for the burst's 11.2 GB with nothing else to do, which is longer than staging with parity.
