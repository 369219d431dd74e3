# Whole-field analyses

The problem: a step is 16 GB, a helper has 256 MB, and the result must not depend on which helper saw which block,
because a resize or a fault changes that. Figures are from `analysis_bench` (see `docs/analysis.md` for its input)
on a shared 32-core AMD EPYC machine, where passes differed by up to 25%.

## Decoded values, after the step is complete

Labelling on arrival would have saved a read and a decode. It was not built, for two reasons that no measurement
would change. It sits in front of the acknowledgement. And it sees raw values, so its count could not be checked
against the published array: a cell within the error bound of the threshold can join or split two regions.
Decoding turned out to be the cheap part, at 6 to 10 GB/s.

## Labelling runs, not cells

| GB/s on one core, threshold at percentile | 99 | 90 | 50 |
|---|---|---|---|
| `scipy.ndimage.label` on one block: no decoding, no sums | 0.52 | 0.41 | 0.25 |
| Runs, joined by walking two rows side by side (`44d004a`), with decoding | 4.75 | 1.87 | 0.81 |
| Runs, joined from the bit masks (`c78acf0`, kept), with decoding | 4.84 | 2.33 | 1.11 |

The first guess was that thresholding would dominate, so that was what got SIMD. It took under a tenth of the time.
The profile showed the walk along two rows instead, where no branch can be predicted. Two runs first overlap where
one of them starts, so a few word operations on the masks list the contacts, and a population count names the runs.
The last two rows ran at the same time, but unchanged code was also up to 25% faster in the second, so the table
flatters the change. Against the unchanged summing loop in the same profile, joining fell from 1.28 to 0.86 of it.

## One stitcher, which forgets

A chunk is the unit: it has six faces, as runs. One class joins chunks into a share and shares into a field, so block
borders are no special case, and nor are tilings whose faces do not line up. A face counts down the cells that
have been met and is dropped at zero; a region that no face leads to is counted and dropped.

| 2,028 blocks in shares of 8, merged in random order | percentile 99 | 90 | 50 |
|---|---|---|---|
| Regions | 375,310 | 2,332,429 | 2,110,732 |
| Regions that leave their share | 94,018 | 394,584 | 249,144 |
| All open regions and faces, MB: what a merger that never forgets would hold | 18 | 69 | 96 |
| Most that the merger held, MB | 8 | 28 | 32 |

That sets the merge's limit of 96 MiB at three times real turbulence in the worst order. White noise in the same
layout gave 37 million regions at percentile 99 and was counted; at percentile 90 it passed the limit and was
refused. The benchmark's partial results shrink 7 to 10 times under zstd, but its blocks repeat, so the third row
is the honest upper figure for what travels.

## Sums that ignore order

Floating-point sums would differ in their last digits after a resize. Within a chunk the order is fixed, so plain
doubles serve there. Across chunks there were three choices.

- *Sort the terms:* needs them all at once, which the merger cannot hold.
- *Fixed point, scaled to the field's largest value:* 8 bytes, but one undeclared 1e35 wipes out every other region's
  mass. Used for pictures at first, to keep 1.8 million bins small, and
  [then dropped](dependency-check.md#caveats-in-the-manual).
- *Digits at fixed binary places, keeping the top three:* 32 bytes, and relative to the region's own largest term.
  Kept for mass, and for pictures between blocks.

The SIMD loops only add lane by lane, and sums across a row use four fixed chains, so helpers with different vector
widths agree too.

## Pictures

Slices, projections and the preview are one thing, a grid of means, with different windows and bins. That costs four
passes over a chunk while it is in cache, where a fused loop would make one; at over 2 GB/s it was not worth a second
piece of logic. The colour map is a spiral in Oklab with linear
lightness, so there is no table to license.

At first each side was scaled down to 512 pixels on its own. Every test passed, and a look at a 2560 x 1280 slice showed it
squashed to 427 x 512. Both sides now share one factor.

## Pictures block by block

With features and pictures on, the pool published 0.21 GB for each CPU-second, against 0.8 to 0.9 without. The profile put
most of the difference in pictures, and little of that in reading cells. Every chunk made a 32-byte order-independent term for each
pixel that it touched, and each share then packed 40 bytes a pixel with zstd.

A block is never split between shares, so its sums can be plain doubles. A share now sends those, 16 bytes a pixel, and the merger makes one
term for each block and pixel. Only a share whose blocks would outweigh the whole grid, as thin slabs do, adds them up itself.
Either way gives the same bits.

The workload is `analyses` of the benchmark suite: 8 simulations of 16 blocks of 128³ cells, five steps, on 8 helpers. Runs alternated, with a load average
of 25 to 33 from other work on 32 cores, which makes every figure worse than on a quiet machine.

| Raw GB for each CPU-second of the helpers | Three runs |
|---|---|
| e6803db | 0.21, 0.21, 0.20 |
| Now | 0.42, 0.41, 0.38 |
| Now, and the ranks encode | 0.52, 0.49, 0.48 |
| Now, with no features or pictures | 0.91, 0.81, 0.74 |

The aim was 0.5, and it is missed while helpers encode: sending alone then takes 1.1 to 1.4 of the 2 s that a GB may have. The analysis
threads take 1.1 to 1.2 s, and no part of it stands out any more:

| Part | CPU-s a GB |
|---|---|
| Labelling features | 0.2 |
| Summing cells into bins, in four passes | 0.19 |
| Adding the blocks' sums, and taking means | 0.15 |
| Decoding | 0.14 |
| Packing and unpacking partial results | 0.11 |
| PNG files | 0.1 |
| Reading, copies and the rest | 0.25 |

Leaving out the checks of each cell where the statistics show none invalid took summing from about 0.3 to 0.2. These gained nothing that could be told from noise, and were
taken out: passing 256 KiB at a time to keep it in the cache, and prefetching. zstd at level -20 still spent 0.23 s a GB on sums and counts, so the sums now go at its fastest
level. That raises the partial results of the 17 GB benchmark from 9 to 58 MB, whose repeated blocks flattered the first figure.

## The preview's size

A preview of up to 64³ voxels is the whole of a 64³ field, uncompressed: 200 steps stored 26.9 MiB of values and 205.8 MiB of attachments.

| Option | Attachments, as a share of the values | |
|---|---|---|
| Encode the preview as the field is | About 120%, by reckoning | It is the field a second time, and needs a decoder to read |
| Size it by the bytes that the step stored | Any | Its shape would change from step to step |
| Let the reader compute it for small fields | About 20%, by reckoning | Every reader would need the analysis code, and attachments that are in no file |
| **A voxel spans 8 cells, down to 8 voxels an axis** | 16%, or 4.2 MiB | Whoever wants more of so small a field can read it |

What is left is nearly all PNG. A Paeth filter, run-length deflate and no transparency table for a picture with no gaps took the six from 30 to
20 kB. Their palettes are a quarter of that.

## Plug-ins

- The host is spawned, not forked: a fork of a threaded helper inherits its locks, sockets and keys.
- Chunks go over a socket and not through shared memory. That costs two copies, but the plug-in cannot touch the
  buffer that the other analyses read, and a socket can be written with no SIGPIPE.
- A wall-clock deadline would be wrong. A helper paused for 10 s, or a slow store, would publish "timed out" for good.
  Only time spent waiting on the plug-in counts, in slices of at most 100 ms.
- The merge's process lives only inside `finish()`, because the parent-death signal follows the *thread* that spawned
  it, and partial results are added from whichever worker is free.

## Three faults in how the work was handed out

- Shares followed block numbers, so small blocks numbered at random left every face open. They now follow place.
- Several merges on one helper could each hold 96 MiB. They now take turns, which costs no throughput, because one
  merge already keeps every helper's analysis thread busy for a large step.
- A hanging plug-in held the one analysis thread for 10 s on every share. Failing it early would still have held up other
  runs for 10 s a step, so each plug-in now has its own pass and threads, at the price of decoding the field again.
  The test for this then found a second cause: after 8 s the two backup assemblers took over and hung as well, so
  three times as many processes were stuck. They now wait one time limit longer for each declared plug-in.
