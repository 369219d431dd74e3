# Fault checks on real processes

The checker's rules come from the specification and the manual, not from the protocol's code. That code was read to aim faults and to
explain failures.

## What they found

Of the first 77 scenarios, four failed for three causes in the product. A fourth cause showed on the second full run,
and a fifth in the soak.

| Test | Seen | Cause | Fix |
|---|---|---|---|
| One ledger member after another is lost | An acknowledged block was destroyed, though each ledger had been repaired before the next helper went, 1.3 s later | Ledgers were repaired in 0.5 s, but a record's last copy waited for its usual pack: up to 10 s on the first holder, 2 to 4 s on the second | cc08189: either holder packs when its link to the other closes, or the other's lease expires |
| Slow store (0.3 s a sync) | In 60 s the run `brisk` published 65 steps and `wide` one | Packs that an assembler waited for all had the same due time, and the tie went to the first name | e00f80e: they go in the order of asking |
| One helper's mount of the store hangs | Every run's backlog grew: 7 to 21 steps published in 87 s, of 218 and more | Each step waited the full 5 s for that helper's flush. A hung assembler also kept saying that it was at work, which cost each step 8 s | 1819306: the 5 s count from the last write that ended, and the claim ends with its step |
| One helper is cut off from its peers, but not from ranks | Blocks waited 2.7 to 3.5 s, against P6 | Its copies were stuck, so it told ranks to wait. Only a peer's offer of room moves a waiting rank, and it could reach no peer | fbf1755: with no copy made in 400 ms, it sends waiting ranks elsewhere |
| A cut heals, and then another member dies | IN_DOUBT, and blocks that waited over 2 s | TCP had backed off during the cut, so the healed member stayed out of reach for seconds | 6bf74a3: a link that is silent for a whole call of 750 ms or more is closed |

The fourth needed a rank that had not yet learnt to avoid the helper, and first showed through the straggler's first block. The test
now starts new ranks 0.6 s after each cut; it then failed in both of its cases until the fix.

The fifth first looked like the busy machine's doing. A probe of the shared disk was added, and a test that then passed without the fix:
it dropped packets as they left their host, which TCP notices, and so it did not back off as far. Dropping them on arrival failed two
runs of two. Cuts are now all made at the far end of the wire.

`test_stuttering` failed P6 once (3.0 s), at a load average of 87 on 32 cores. All four healthy helpers logged within 2 ms that they could
make no copies, which points to a stall of their shared disk. That was before the probe, so it is not proved. One soak failed P6
(2.16 s) at a load average of 324, and the probe stalled three times within that wait.

No run gave a wrong cell, a step out of order, refused bytes or an answer over 2 s.

## The checker can fail

`test_checker.py` breaks each rule in a copy of a real history. Six bugs were also planted in the product, one at a time, and each
was run against the one test that was expected to catch it:

| Planted | Test | Reported as |
|---|---|---|
| One copy only | A holder is killed for good | A complete step never published |
| BUSY in place of IN_DOUBT | Two ledger members pause | **Missed** |
| | Two members sync too late | P4 refused bytes stored |
| The assembler ignores the decided digest | Blocks staged too late | P4 refused bytes stored |
| A handover drops the votes | Every helper is replaced | A complete step never published |
| A drainer leaves with its records | Drain while the store is down | A complete step never published |
| A rank waits 5 s for a silent helper | A holder pauses | P6 held up |

The miss was the test's: a pause seldom falls between a prepare and its accept, so no send was in doubt. Holding back two members'
vote syncs lets prepares through and stops accepts, and that test now requires IN_DOUBT to occur.

## Choices

- **Aiming.** A handover or a publication takes milliseconds, so a signal sent from outside would seldom hit one. A preloaded library
  raises the signal just before a chosen call: the n-th transaction to etcd, or the link of a manifest. Each such test waits for the
  strike, so one that misses fails. That caught a wrong guess, that packs are linked as manifests are; they are renamed.
- **Disks.** The same library delays or fails file calls. A small tmpfs would give only a full disk, and only to root.
- **Progress during a fault.** Most tests wait for new steps to be published while the fault lasts. That is how the slow store and
  the hung mount showed: neither broke a promise.
- **P6 by the block.** Periods are 0.1 to 0.4 s, to keep tests short. On a 20 Mbit/s link a block takes up to 1.0 s, so its rank falls ever
  further behind its schedule, which a period of 30 s would not show. The checker therefore counts from a block's first attempt, and the
  benchmark from when it was due.
- **Rot under a running helper** meets little, since recent records are packed from memory. The test of a
  destroyed block kills both holders first.

## Stall with one faulty helper

`bench/faults/stall.py`, five trials of each case, on 32 cores that had a load average of 38 to 99 from other work:

| Fault | Median of the worst stall | Range |
|---|---|---|
| None, one helper fewer | 0.120 s | 0.090 to 0.307 s |
| Member killed | 0.134 s | 0.103 to 0.645 s |
| Member paused | 0.274 s | 0.256 to 0.515 s |
| Holder killed | 0.159 s | 0.130 to 0.489 s |
| Holder paused | 0.303 s | 0.273 to 0.561 s |

The medians add at most 0.18 s, but five trials of 20 added more than 0.3 s, so that run failed. Four were the last round, whose run with no
fault was the slowest too. One kill missed its burst. A pause costs about the 150 ms for which a rank bears silence.
