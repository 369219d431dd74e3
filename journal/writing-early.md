# Writing a step before it is complete

On 132 VMs, 40 simulations of 2,000 ranks with 2.5 MiB blocks had a publish lag of up to 8.7 s, against a target of 3 s. Packs reached the store late and together.

## The cause

Of such blocks a helper wrote only a full group of 40 unasked. Anything less waited for the assembler, and so for the step's last block.
Each change of the view splits every group between helpers, as long as ranks have both views, and one moved offer leaves a group short too.
The stragglers of all simulations then come at the same moment, and the store gets most of a burst after the last acknowledgement.

The first guess was that 512 helpers hold four blocks of a step each. Routing does not spread a step so thinly, and the lag is there on 96 helpers too.

It was reproduced on one 32-core machine at a tenth of the size: four such simulations, 12 helpers growing to 48 and 96, late views, a kill and a pause,
and MinIO in a network namespace behind `tc` at 450 MB/s. With nothing else limited, the lag in the three steps on 96 helpers was 7.3, 5.4 and 6.8 s, and the store's link was full throughout.
In the first of them it took 3.2 GB after the last block, where a step has 2.9.

## Options

| Option | Outcome |
|---|---|
| A holder writes 20 records or more after a lull | Not built. It leaves the smaller part of each split group, and a holder cannot find a team |
| Flush once when a step is nearly full | Not built. It helps only with stragglers |
| **The first ledger member flushes the holders that have had no new vote for a while** | Chosen. It needs no new message, and no request to the store |

The tables have single runs, made side by side on a machine with other work, with the loopback link limited so that a burst lasts 11 to 16 s, or with ranks spread.
Each cell has the worst lag in seconds, and the files a block. The columns give the lull, and the least part of the waiting blocks that makes a round.

| Load | Before | 1 s, a half | **0.5 s, an eighth** |
|---|---|---|---|
| 4 x 2,000 x 2.5 MiB, 12 to 96 helpers, stragglers | 4.7; 0.040 | 2.2; 0.035 | 0.8; 0.036 |
| The same with no stragglers, in separate runs | 3.5; 0.040 | 2.4; 0.037 | 1.3; 0.037 |
| 8 x 2,000 x 1.25 MiB, 24 to 192 helpers, stragglers | 6.8; 0.044 | 1.4; 0.033 | 1.1; 0.034 |
| 2 x 2,000 x 8 MiB, 12 to 96 helpers, stragglers | 2.4; 0.046 | | 0.3; 0.040 |
| 16 x 250 x 8 MiB, 24 helpers | 3.0; 0.100 | | 1.3; 0.099 |
| 4 x 2,000 x 2.5 MiB, 64 helpers, ranks spread over 12 s | 5.5; 0.026 | 5.8; 0.026 | 2.3; 0.048 |
| 2 x 2,000 x 8 MiB, likewise | 4.5; 0.051 | | 3.0; 0.056 |

Where ranks are spread, every group fills until the end, and the shorter lull pays for the lag in files. Those stay under the target of 0.0625.

## What it costs

In an early round every holder of under 20 records joins a team. In the first load that put 1.6% more bytes on the links between ranks and helpers. The worst stall of a step
was from 0.2 s less to 0.7 s more, and in the third load from 0.2 to 1.5 s more, where the links were full. The pool's CPU time was from 7% less to 2% more.

With 4 KB blocks (`tools/swings.py --period 12`, one run each on a quiet machine) the worst lag fell from 1.4 to 0.9 s, and files rose from 0.027 to 0.029.
Stalls were 0.1 to 0.7 s longer on 256 and 512 helpers, and 0.7 s shorter in the shrink. One pair of runs cannot tell that from chance.

Moving only as many records as must, as the assembler does, cut the extra bytes to 0.4%. But an early round has not read the step's folder, and cannot know
how many files are left to spend: with 8 MiB blocks on a machine that was overloaded and out of memory, one step got 0.065 files a block. It was not kept.

## On a real pool

A step that takes over 1 s to assemble is logged as "slow to publish", with the time for its packs and the number of blocks that were left to flush.
The events `blocks_flushed_early` and `blocks_flushed_at_publication` give the totals.
