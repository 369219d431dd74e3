# The writing interface

The goals: a rank spends at most 1.5 memcpys in `put`, and a Fortran-order or ghosted block costs it at most 1.5 times a
contiguous one. Figures are medians from `bench/interfaces/time_calls.py`, for C and 8 MB of float32 unless said otherwise.
The VM was shared, at a load of 15 to 130 on 32 cores, so only figures from one run compare.

## Where to transpose

| Fortran-order block, microseconds | In `put` | memcpy | Rank's CPU, over a contiguous block's |
|---|---|---|---|
| Transposed in `put` (bf12c70) | 2,700 | 720 | 1.19 |
| Copied in its own order, transposed in the background (f3cf67e) | 1,150 | 860 | 1.32 |

The first makes one pass less, and the second holds the solver up less, which is what it notices. In the first run the
contiguous `put` was slow too (2,490), so the 64 MB rows decided: 1.73 memcpys against 1.22.

The first kernel (2703a9b) transposed one plane at a time through a padded scratch, at 3.8 memcpys. Its runs of
512 bytes, 64 KB apart, give the prefetcher little to follow. Batching planes to fill a 256 KB scratch (72cbc65) gave
2.9, and 3.9 instead of 6.7 for a thin block of 4 x 512 x 1024. Streaming stores (237da03) then took the transposition
and digest together from 3.6 to 2.2 times a memcpy and digest. They doubled the time of 256 KB and 4 MB blocks, which
would have stayed in cache, hence the threshold of 6 MiB.

## The copy in put

A plain memcpy into a reused buffer was expected to cost one memcpy. It cost 1.1 to 1.8, and a ghosted block up to 2.6.
The likely cause is that the digest and network threads last read that buffer, on other cores. Alternating builds:

| Microseconds | Contiguous | Ghosted |
|---|---|---|
| memcpy for each row (0622df1) | 960 to 1,040 | 1,260 |
| Streaming stores | 510 to 700 | 850 to 1,070 |
| The same, with no calls for empty row ends | 600 to 680 | 770 to 840 |
| The same, prefetching 2 KB ahead (297c2fa) | 510 to 590 | 670 to 690 |

Small blocks miss the goal: `put` takes 20 to 40 microseconds however little it copies. That was not profiled; it
includes waking a thread.

## How many puts in flight

| Attempts at once | 4 KB blocks a second | 8 MB blocks a second |
|---|---|---|
| 16 (237da03) | 1,670 to 4,190 | 146 to 301 |
| 3 (0622df1) | 1,230 to 1,630 | 122 to 255 |
| 2 | 850 to 1,150 | 107 to 207 |

Three runs each, of one rank putting 1,500 or 24 blocks to four helpers. Each attempt takes a connection, and a pool
is sized for about three a rank, so three won although it is slower.

## Fortran

Axes are stored reversed, so a Fortran array is never transposed. Keeping the index order would have cost every block
the CPU above. Two faults of gfortran 12 shaped the module, and the test that sends one block in every layout and
expects no conflict found the first:

- Inside `select rank`, the value of an expression such as `u*1` is indexed from 0. The module sent the wrong cells with
  no error. It now takes addresses in procedures with assumed-shape arguments.
- A structure constructor with allocatable components crashed on `sizes(3:1:-1)`. `tidepool_field` is now a function.

## A rank that outlives every helper it knows

The drain test replaces all three helpers while the rank is idle. The rank had only dead addresses, in its view and its
seeds, and answered busy for ever. It now reads the pool file again when no seed answers (b8fb702). Doing so on every
busy answer would have turned an overload of the pool into one of the shared file system.

## The default run

Slurm's manual gives `SLURM_JOB_ID`, `SLURM_STEP_ID` and `SLURM_RESTART_COUNT`. Open MPI's `mpirun` starts the ranks on
its own node itself, outside a job step, so they would disagree with the others about the run. There a hash of
`PMIX_NAMESPACE` stands for the step: with Open MPI 4.1 it was equal across ranks and differed between launches. None of
this has run under a real Slurm.
