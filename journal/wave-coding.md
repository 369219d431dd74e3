# The wave coding

A burst that waits for links was shrunk with the [lattice coding](lattice-coding.md), at 0.5 GB/s a core in both directions. Ranks that share cores then shrank too little,
and every reader of a shrunk step paid 20 times what `fast` costs. The lattice's reader is slow because each cell needs the one to its left, so it cannot use vectors.
The targets, on the six real fields at 1e-3, were a ratio of 36.6 with 85% of the lattice's on each field, and 3.5 and 6 times its speed in encoding and decoding (2 and 2.5 with AVX2).

## The design

Each row is a lane that runs two cells behind the row above, so the 32 cells of a step do not depend on each other, and each has its own rANS state.
[codec-format.md](../docs/codec-format.md#version-3) has the details. Entropies showed that contexts give 20% of the lattice's ratio and fitted weights 12%, so both stayed.
A prototype in AVX-512 intrinsics, for 15-bit codes and up to 128 rows, had a ratio of 37.8.

**The roofline.** A reader's step is about 330 instructions with AVX-512, of which about 130 load a vector. At two such loads a cycle that is 65 cycles, or 2 a cell.
The turbulence takes about 150, on a machine whose cores are shared. The rest of decoding (copying rows, values from codes, the hash) is a quarter of the time, and more with escapes.

| Need | What was chosen | Why |
|---|---|---|
| Any shape | A copy into a *sheet*, lane by lane, for which any axis can be the lanes. One long axis is folded into 32 | The copy takes about 5% of the time, and spares the walk all masked loads |
| Any number of rows | A table of pointers to each time's row | The prototype's rows had a fixed width |
| Escapes | Code 65,535 stands for one, and a cell that has that code becomes an escape | One array passes through the transposition, and not two |
| Codes of 16 bits and more | Predict modulo 2^16 from differences, and leave the noise below and the carries above to a `small` chunk | It needs no second walk with wider lanes |
| One source | Highway, with 16-bit lanes | Highway 1.0.3 cannot look up, expand or shift them well, so `wave_lanes-inl.hpp` has a few forms of each for different targets |
| Weights | The lattice's own least squares, with 4 samples for each root of a zone's cells | With the search for each context's table, the ratio is 38.9 against the prototype's 37.8 |
| Chunks under 8,192 cells | The lattice | 32 states take 128 bytes |

## Results

The ratio is 38.9, and `wave` has 91% of the lattice's on the atmosphere, which is its worst field. [codec.md](../docs/codec.md#speed-and-ratio) has the speeds.
With AVX-512 they **miss** the targets, by about a tenth in decoding and by less in encoding. With AVX2, encoding meets its target and decoding **misses** it by a fifth.
The idle machine gave the same speeds with and without `--no-avx512`, so it seems to lack AVX-512, and the figures for that come from a busy one.

The bursts are from the idle machine: one commit, built to shrink with each coding, in three alternating runs of `./run bench --fields FOLDER links-ranks links-cores`.

| | Lattice | `wave` | Target |
|---|---|---|---|
| `links-ranks`, worst stall | 1.36, 1.39, 1.41 s | 1.26, 1.33, 1.22 s | 0.8 of the lattice's. **Missed**: the medians give 0.91 |
| Its stored MB in a burst | 119 to 121 | 112 to 114 | |
| `links-cores`, worst stall | 1.01, 1.01, 1.05 s | 1.04, 1.06, 1.02 s | No worse. The ranges overlap, but the median is 3% higher |
| Its mean stall over all nine bursts | 0.96 s | 1.02 s | |
| Its stored MB in a burst | 5.9 to 6.0 | 6.0 to 6.2 | |

In `links-ranks` the links alone need 0.88 s for one copy of the stored bytes, and the wire carries 1.25 times those. That is 1.1 s, which is the target itself, so a quicker coding has little more to give there.
Where each rank has a core the lattice is still a little ahead. One coding for all was kept, since every later reader of those steps would pay for the lattice.

Under ASan and UBSan, GCC had not finished the reader or the writer after 80 s each. With a step's parts left as functions of their own in such builds, they take 15 and 21 s, with every check on.

## What each change gave

These are multiples of the lattice's speed, from the least of 24 times, on a busy machine where they move by about 0.1 and 0.2 from run to run.

| Change | Encode | Decode | With AVX2 |
|---|---|---|---|
| The first whole version | 2.9 | 5.2 | 2.3 and 2.2 |
| The writer's states whole, with a fused multiply-add as the division; an idle context in place of masks; constants from memory | 3.0 | 5.5 | 2.3 and 2.4 |
| Token tables fetched by lane and transposed, for one search on all targets; counters that do not wait for each other; fewer samples of tokens (ratio 38.91 to 38.86) | 3.1 | 5.4 | 2.4 and 2.7 |

## Tried and left out

| Option | Result |
|---|---|
| Two sets of states, by turns | No faster, and ratio 38.66. The guess that the chain from state to state is the limit was wrong |
| Predicting all groups of a time before reading any | Decoding 4.8 times the lattice's, from 5.4 |
| Prefetching the earlier planes; no branch around the plain bits; GCC's first scheduling pass | No change |
| `vpdpwssd` in inline assembly | 2% in decoding, which is within the noise |
| 3 or 2 samples for each root | Ratio 37.6 and 37.5, for at most 5% in encoding |
| 32 neighbours, in three sets | The same ratio on the real fields, and 8% slower. On sums of waves it gained up to 9% at 1e-3, and up to 30% at 1e-4 |
| Folding wherever it takes a quarter of the steps | On 5x7x2000 cells, 0.55 of the lattice's ratio, against 0.74 with rows of its own. Folding now must save five sixths, unless an axis has under 6 cells |
| Shrinking without trying `small` | About a fifth less time. But zstd finds repeats that no predictor does: the magnetic field at 1e-4 has 18.5 with `small` and 17.5 with `wave`, and shrinking promises the shorter |

## What is worse

The lattice has 40 neighbours that reach three cells, which pays on fields that are smooth far below the bound. This is the lattice's size over `wave`'s, for sums of 24 plane waves, over 13 shapes from 1x1x200000 to 16x128x128.

| Field | 1e-3 | 1e-4 | 2e-6 |
|---|---|---|---|
| Smooth, in two spectra | 0.68 to 0.98 | 0.57 to 1.02 | 0.42 to 1.33 |
| With noise | 0.92 to 0.99 | 0.96 to 1.00 | 0.97 to 1.00 |
| Nine tenths zero | 0.69 to 0.97 | 0.70 to 1.07 | 0.76 to 0.94 |

Planes fare worst at tight bounds, since only 8 of the 24 neighbours lie in a cell's own plane. A set of neighbours for chunks of one plane is the next thing to try.
Codes of over 16 bits are slow: at 1e-6 `wave` has 1.5 times the lattice's speed, and lossless about the same, though its ratios there are higher (9.0 against 8.9, and 4.3 against 4.0).
`best` therefore now gives it the codes that are too wide for the lattice.
