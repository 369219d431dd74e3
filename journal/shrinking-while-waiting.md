# A record shrinks while it waits

## The problem

On the rig a burst is at the floor of the wire, so only fewer bytes shorten it. The lattice coding has 0.43 of `fast`'s bytes on real fields, but takes ten times as long:
about 20 ms for a block of 8 MiB, and 2 s for a rank with 730 MB. An idle pool must not get slower, and published values must not depend on timing.

## The roofline

The stall follows the sum of the bytes, and the fields that compress worst weigh most in it. For equal raw bytes of the six real fields, the lattice has 0.50 of `fast`'s bytes, not the 0.43 of the geometric mean.
With stripes going from 1.51 to 1.25, the least stall is 0.41 of cbc8131's. For the generator it is 0.65 times 1.19 over 1.28, or 0.60.

## Options

| Option | Outcome |
|---|---|
| Always the tight coding | It is `codec="best"`. Every rank pays the time, and every reader 25 times the CPU, also where links are idle |
| Predict the wait from the last burst, and pick a coding first | Not built. It is a guess, wrong for the first burst, and a wrong guess costs time |
| Recode in the uplink | Not built. It has one core's share where its ranks have 128 idle ones |
| Encode with `fast`, submit, and recode a chunk at a time while the block waits | Chosen. Nothing waits for it, it runs at the lowest priority, and both codings decode to the same bits |

The uplink asks once its backlog is more than its window. It fetches 8 MiB ahead, which is a seventh of a machine's burst of real fields, so a smaller record also replaces one that it has already.

The choice is an option of the connection, not of the field. A new default in the declaration would have made every stored run differ from the job that resumes it.

The generator has hundreds of ranks on a core. It shrinks ahead, and a block takes the result only after it has waited for as long as that took.

## Figures

Worst stall in seconds, timed alternately on a machine that ran nothing else. These include [open stripes](open-stripes.md); shrinking's own share is the stored bytes.

| Scenario | cbc8131 | Now | Stored bytes |
|---|---|---|---|
| `links-cores`: 16 ranks with a core each | 1.95, 2.12, 2.14 | 1.03, 1.02, 1.03 | 0.56 to 0.58 |
| `links-ranks`: 16 ranks on each core | 2.19, 1.99, 2.03 | 1.37, 1.60, 1.26 | 0.73 to 0.77 |
| `links-generator` | 2.90, 2.91, 2.93 | 1.82, 1.84, 1.84 | 0.66 |

Handing a record over each time that it has lost a sixth, and not only at the end, gained nothing that showed: `links-ranks` gave 1.29, 1.33 and 1.38 without it.

## What it costs

- At `peak` the waits are too short. In two pairs of runs on a busy machine, ranks spent 1.41 and 1.47 CPU-s a GB against 0.92 and 0.99 with `encode="rank"`, for the same stored bytes and 5% less throughput.
- Readers and analyses pay for blocks that happened to wait. The chunks of a large block are now decoded side by side if the first was slow: 64 MiB of `best` took 0.07 s, for 0.7 s of CPU.

## A record that leaves alone

At first a rank with its own uplink gained nothing, since it never has a backlog. That made [three copies overload a link](copies-for-two-failures.md#private-uplinks-on-a-full-link).
Now a lone record is asked to shrink if no copy is half sent after 50 ms, and starts again if it is then smaller than what its furthest copy has left. Going by the furthest copy means that one faulty helper cannot cause it.
Waiting for the shrinking before sending was not built: it needs a guess of the link's rate, which the first burst lacks.

By itself it took 32 private uplinks of the generator from 5.34 to 3.91 s, in one run each. `links-private`, with four real ranks, took 2.65, 2.64 and 3.37 s against cbc8131's 3.87, 3.93 and 4.19.
It wastes what was on its way, so there the wire carried 2.8 to 3.1 times the stored bytes.

## What is missed

- **The generator's 0.6** is the roofline itself. One sender with 800 ranks kept a link of 300 MB/s full in every tenth of a second, and took 2.38 s where its bytes need 2.34. cbc8131 took 3.83 for 3.80, so the share is 0.62.
  Only fewer bytes help. Stripes of seven would give 2%, and [95 candidates in the lattice](lattice-coding.md#the-generators-target) 1%. Restarting a stripe's first two records would waste about as much as it saves.
- **From due to visible** is the stall and then the writing of the same bytes, so its roofline is their share too: 0.66 of the lag for the generator, and 0.5 for real fields. That sender's step was visible after 2.83 s against 4.51.

## Wrong guesses

- That the lowest priority makes it free. With 300 connections on one core, their 300 threads took the slowest answer from 0.6 s to between 1.5 and 5.6 s, and `SCHED_IDLE` left 1.1 to 2.3 s.
  A process now shrinks on no more threads than it has cores, which gives 0.7 to 1.0 s. Hundreds of *processes* on one core were not tried.
- That the first benchmark would show the roofline. It has 16 ranks on each core, which all finish shrinking together after half a second. By then the link has taken most small blocks as they were.
- That a record could be finished in the pass that digests it. The session may still change a block's label, and a test of repeated blocks caught the stale one.
