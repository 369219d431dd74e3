# Stripes that fill as records leave

## The problem

Real ranks put 1.5 to 1.9 times their compressed bytes on the wire, and the generator 1.3. The floor is 7/6 for stripes of six, and 38/32 = 1.19 for a machine's 32 records, with about 1% for headers.
The `links` scenarios of `./run bench` showed it, on eight helpers in eight domains. There were four causes:

- A stripe was made of records that were ready at one instant. On a fast link each rank's record had left, in two copies, before the next was ready.
- Parity is as long as the longest record, and real fields' records differ by 18 times.
- A stripe ended at the first record under 128 KiB. Records that shrink while they wait are often that small.
- A stripe used half of the domains.

## What was chosen

| Question | Chosen | Not chosen |
|---|---|---|
| When does a stripe form? | A record leaves at once, and joins an open stripe. Only the parity waits | Holding records back until six are ready, which idles the link and binds six that could still shrink. Grouping after the receipts, which cannot keep their domains apart |
| In which order? | Smallest first, so neighbours are alike, shrunk records go first, and large ones have time to shrink | Largest first. Its tail is shorter, but it picks just those that have not shrunk |
| How wide? | The domains that are well, less one for the parity and one to hedge to | All but one. Any late helper would then cost a second copy of every record |
| Does it wait for ranks? | While records come under 20 ms apart, and a rank of the uplink has yet to submit | Waiting whenever a rank is missing, which slows every block of a spread burst |

Those on the right were reasoned about, and not built.

## Evidence

Wire bytes over compressed bytes, with four senders of 32 ranks on six cores of a busy machine. Three alternating runs, unless there is one figure.

| | cbc8131 | Open stripes alone | With ranks that shrink waiting records |
|---|---|---|---|
| `links-ranks` | 1.49 to 1.50 | 1.26 | 1.25 in each |
| Its worst stall, s | 2.03 to 2.15 | 1.79 | 1.56 to 1.62 |
| `links-fast` | 1.71 to 1.75 | 1.29 | 1.26 to 1.28 |
| Its worst stall, s | 0.25 to 0.36 | 0.38 | 0.44 to 0.45 |
| `links-generator` | 1.30 | | 1.21 to 1.24 |
| Its worst stall, s | 3.00 to 3.09 | | 1.87 to 2.22 |

What real ranks have above 1.20 is the part-filled last stripe of each size, so it should fall with more ranks on a machine.

With a fault in the second burst, the three stalls were these, in one run each:

| | cbc8131 | Now |
|---|---|---|
| A helper is killed | 2.03, 2.00, 2.19 | 1.62, 1.53, 1.41 |
| One is paused | 2.04, 2.24, 2.01 | 1.55, 1.48, 1.34 |
| Two drain and two join | 2.08, 2.46, 2.07 | 1.56, 1.69, 1.39 |

## What failed

- **Small pieces that go with their offers.** With parity from 32 KiB, seed 70 of `--long-queue` let a slow helper add 2.06 s. Such a piece fills the window until it is synced, so a queue on the disks
  held some senders to two pieces of 70 KB at a time, where batches had been 1 MiB. A stripe's pieces now ask for credit first. None of 120 seeds then failed.
- **Waiting for a few ranks.** Four ranks on an idle pool took 19 ms at the median instead of 13, for the parity's further sync. An uplink now waits for ranks only if it has six. Then it was 15 ms against 14.
  One rank took 9 ms and sixteen took 39 ms, before and after.

## What is worse

- The first burst of `links-fast` takes 0.2 s longer than the later ones, which are about as before. There 32 ranks share each core, and [the uplink now shares it too](uplink-keeps-to-its-job.md), so a trace showed
  25 to 100 ms for a round trip. The smallest records open a cold window in more round trips.
- More blocks rest on seven disks instead of two or five, and a block's answer can wait for up to five that leave after it.
- The script `repaired-copy-not-repaired-again` lost its trigger, since its records of 100 KiB now get parity and its set-up needs copies. With blocks of 24 KiB it passes.
