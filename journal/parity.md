# Parity instead of a second copy

## The problem

A large burst is limited by bytes on the senders' and helpers' links and disks, and half of them were second copies. One XOR for six records makes 1.17 times the
bytes instead of 2. The price is that a record's safety rests on six other disks, which write back, drain and restart without asking each other.

## What was chosen, and what was not

| Question | Chosen | Not chosen |
|---|---|---|
| Who knows a stripe's members? | The parity goes last, with the holders' receipts. It costs one more sync's wait | All pieces at once. Hedges change the list, so survivors would need the final one, and a fence for pieces that arrive late |
| What do votes name? | A record's holder and the parity's. Ledger, receipts and the assembler's rounds stay as they were | The whole stripe, which does not fit a vote |
| Who rebuilds? | The parity's holder, so a dead machine's records are rebuilt all over the pool | The assembler, from parity written to the store. It is less code, but one helper would read six times the lost bytes, and nothing would be repaired while the store is down |
| Where does a rebuilt record go? | Onto the rebuilder's disk, as an ordinary record. The rules for a full store, mirroring, drains and tidying then cover it | Straight into a pack. That saves a sync, and needs each of those rules again |
| A stripe with two records out of reach? | After 2 s it goes to the step's folder, and the assembler uses it if one comes back | Keeping it blocks drains for ever. Dropping it loses a block when the second holder was only paused |
| One block in two encodings? | Holders keep them apart, and Stored names the bytes | Keeping the first, as before. Its receipt would vouch for bytes that the parity is not made of |

A stripe with a missing record protects none of the others, although their holders still see a living partner. So its holder fetches them when it cannot rebuild.

A pack is named after its writer, so a rebuilder reads only the indexes of its stripes' holders. Otherwise each helper would read every pack of a step when a machine dies.
It reads them all only for a stripe that is stuck.

## Evidence

- **Speed.** On the rig, with eight domains and so stripes of four, the median sender's stall fell from 7.5 s to 5.2, and the slowest's from 11.0 s to 9.6 in the next run and 7.2 in the median of three later ones.
  That is more than the fifth that it had to gain, so it is the default.
- **Simulation.** 6,000 `--striped` seeds held 97,618 stripes, rebuilt 8,752 records, left 288 stripes in the store and rebuilt 56 records there, with no failure. Eight bugs planted in
  parity were all caught. The slowest, trusting a pack that was visible but not synced, took 3,688 seeds.
- **Model.** `stripe.pml` holds for two records with a loss, two drains and a restart (10,437,364 states), and for three with a loss (6,845,873). Each of its eleven rules is needed.
- **A dead helper.** On one busy machine, 8 helpers held a step of 4,000 records of 1.3 MB, about 510 each, while the store refused writes. Once it took them again, the step was visible
  after 9.6 s. With one helper killed at that moment it took 10.5 s. The largest helper's peak memory was 260 and 252 MB. Each is one run.

## What is worse than with a copy

- A second loss matters on up to six other disks instead of one.
- If a holder is lost while the store is down and a sibling is already in the store, its record cannot be rebuilt until the store is back. [The parity is copied](bugs/parity-had-one-copy-in-an-outage.md) meanwhile.
- A block waits for its stripe's slowest piece, and then for the parity. In 24 `--long-queue` seeds a slow helper added at most 1.4 s with parity, and 1.1 s without. Another seed reached 1.8 s.

## A wrong guess

A fault test destroyed a second disk, with the store down, as soon as the first helper's lease had expired, and lost a block. A holder mirrors a record only once its partner's
lease has expired, and on its next retry, with or without parity. The test was made to wait for the repair, which was wrong too: [repair now starts sooner](bugs/repair-waited-for-the-lease.md).
