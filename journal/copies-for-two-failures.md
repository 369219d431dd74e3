# Copies and parities for two failures

## The problem

A block was on two disks, or in a stripe with one parity, so a second loss during a repair destroyed it. [Quicker repair](repair-never-waits-for-the-store.md) cannot end that.
A pool can now be set to bear two failures. The target for its stall was 1.4 times that with one.

## The roofline

A burst is limited by the senders' links, so the stall follows the bytes sent. Three copies against two are 1.5 times as many, and cannot meet the target.
Stripes of six with two parities against one are 8/7, or 1.14. In five domains, 3 + 2 against 3 + 1 is 1.25, and 2 + 2 is 1.5.

## Figures

[performance.md](../docs/performance.md#bearing-two-failures) has the method. Stripes in ten domains gave 1.17 to 1.30 times the stall, and three copies 1.47 in each of three runs. Both are near their rooflines, so stripes are used wherever they were with one failure.

Two results are worse than the bytes explain, and their causes were not found:

- In five domains the first burst took 3.2 to 3.7 s and later ones 2.7, against 2.2 with one failure.
- Two paused helpers of ten added 1.0 to 1.5 s to a burst. One, with one failure borne, added about 0.1.

ISA-L computes row 0, which is the old XOR, at 29 to 40 GB/s, where the loop that it replaces took 12 to 22 (six records of 0.3 or 1.5 MB, three runs each). With one failure, the worst stall was 1.86 to 1.87 s before and 1.85 to 1.90 after, in three alternating runs.
Both rows take 3 to 5 GB/s, or 10 to 19 when malloc keeps its pages.

## Private uplinks on a full link

With private uplinks on links a third as fast, the worst stall was 24 s against 5.8. Three copies were thought to need 5.6 s of each period of 6. A trace of every copy showed three causes:

1. Private uplinks never shrank their records, so three copies needed 6.75 s. The link was not nearly full, but overloaded.
2. Each of 96 copies has 128 KiB on the link, which together take it 0.8 s. A sender cannot tell that from slow helpers, and takes copies back until its patience has grown. That adds a fifth to the bytes.
3. Nothing puts one private uplink's old block before another's new one. Once bursts overlap, an unlucky block of the first ends only with the last.

The first is [mended](shrinking-while-waiting.md#a-record-that-leaves-alone): one sender's worst stall fell from 22.8 and 21.6 s to 5.8, against 3.9 with one failure.
The other two remain, and the link is still 95% full. So with four senders (`two-copies-full`) bursts still overlap at times: three runs gave 1.65, 2.59 and 1.49 times the stall with one failure.
`tests/place/slow_block_test.cpp` has the second as an expected failure. A shared uplink has neither, since it sees the whole machine's queue.

Private uplinks now [start slowly](bugs/commit-in-doubt-on-a-full-link.md), so a full link no longer has a chunk of each copy on it. In `simulate --jam`, whose link needs 16 s, the worst stall fell from 27.7 s to about 21.
They still send about 127 MB for 105 and some small blocks, mostly because copies are taken back after lost packets. Judging a copy by others that are still on their way changed nothing there, and did not mend the expected failure,
whose copies are late before their first chunk has arrived. The benchmark above was not run again.

## Options

| Question | Option | Outcome |
|---|---|---|
| A stale view | Only the preparing helper counts receipts | It may be as stale as the sender |
| | Each receipt seals the setting that its helper knows | Chosen. Too few copies pass only if all three helpers are stale, and those then report that they bear one |
| The order of the parities | In turn, so that the second names the first on disk | Not built: a further transfer and sync in every stall |
| | Side by side, and the sender tells each of the other | Chosen. A restart forgets that, and the parities then meet in the store, as stuck stripes did already |
| A lost parity | Compute it again, on a further helper | Not built: k reads instead of 2k copies, but a second kind of repair, which must avoid all the stripe's domains |
| | One more copy of each record, beside the other parity | Wrong. Two records can each be copied to the other's helper, and losing those two leaves one parity for both |
| | f copies of each record | Chosen. The same rule serves a pool that is raised from one failure to two |
| Two survivors | Both repair | Four copies of each record, and six of a rebuilt one |
| | They draw lots, and the loser stands in after a second | Chosen. A test counts 20 copies made for 20 records |
| Five domains | Keep one to hedge to: 2 + 2 | 2.05 times the stored bytes, and a worst stall of 3.24 s |
| | 3 + 2, and copies if a helper is late | Chosen. 1.74 to 1.81 times the bytes. Later bursts took 2.7 s, but the worst was 3.24 to 3.72 |

## What the simulation found

- Repair needs half of a small pool's staging space. But a helper hurried its writes only above half, so it was full and in no hurry. Three helpers then never had room at once: 4 of 1,200 crowded seeds.
  A lower threshold was not enough, since a user's share refuses a large piece earlier still, also with one failure. A refusal itself now makes the helper hurry.
- A helper that had just restarted claimed to bear two failures before it had read its disk.
- An uplink with no view knows no domains. It asked three paused seeds of one domain in turn, which took 1.95 s. It now doubles the seeds that it asks.
- A wrong check: a block that was stored before the setting was raised may be voted on again, and never had a third disk.

A unit test showed that the helper which makes a rebuilt record's last copy does not know the other parity's holder, which then rebuilt it again. The rebuilder now passes that news on.

## Not built: a third copy of an old backlog

With one failure borne, a second loss 2 s after the first can still destroy blocks of a large backlog. A further copy of whatever has waited would end that case.
But such copies take a third of the staging space during an outage of the store, when that space decides how long simulations go on. Giving them up again needs a new rule for dropping
a record that is not stored. A pool that needs this can be set to bear two failures, also in mid-outage.
