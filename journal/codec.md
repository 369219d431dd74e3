# Codec

Encoding with statistics is most of a helper's work after receiving the bytes, so it sets the cost of the pool. Speeds
here are for one core of a busy AMD EPYC VM, on a 31x91x91 float32 chunk of real turbulence at 1e-3 of its range, unless
they say otherwise. Medians moved by 2x with the machine's load, so comparisons are of the best of 4,000 calls, with the
two builds run by turns. Ratios are geometric means over the six real fields. `docs/codec.md` has today's figures.

## Histogram: bitmaps, not counters

Bins must be known before they are counted, so a first pass finds the range. For counting, two ways were built.

| Counting | Whole encode, AVX-512 | Its share | Whole encode, AVX2 |
|---|---|---|---|
| One increment a cell, over 8 sets of counters (commit f97cc34) | 4.7 GB/s | 41% | 3.4 GB/s |
| Bin numbers sliced into bitmaps, then AND and population count | 7.5 GB/s | 8% | 4.5 GB/s |

Bitmaps cost in proportion to the number of bins, which is why there are 64. Highway 1.0.3 builds a 64-bit population
count from about 15 operations on AVX2. Summing in bytes raised that column from 4.6 to 5.2 GB/s in a later run.

## The bound: a strict comparison

Every cell is decoded in the encoder, and kept only if the rounded error is strictly below the bound rounded down. That
proves the exact bound with no wider arithmetic. The step leaves room for rounding, or is a power of two when the room
would be too large. Pointwise bounds and lossless coding round the bit pattern, so they need no logarithm. The price is
that a pointwise bound is in effect rounded down to a power of two, which wastes up to a bit a cell.

## Prediction: a flat array, axes chosen by sampling

The predictor ignores row ends, so one loop serves every shape, and axes of length one drop out. The encoder scores all
eight sets of axes on a sample. Looking harder buys little:

| Cells a choice, share sampled | `fast` ratio | | Cells a choice, share sampled | `small` ratio (zstd level -20) |
|---|---|---|---|---|
| 262,144, 1/64 | 17.45 | | 65,536, 1/64 | 27.3 |
| 65,536, 1/64 (kept) | 17.27 | | 16,384, 1/16 (kept) | 27.9 |
| 16,384, 1/32 | 17.57 | | 4,096, 1/8 | 28.0 |
| 4,096, 1/32 | 17.63 | | 4,096, 1/4 | 28.0 |

## `small`: the width as a context

An earlier trial of plain byte planes with Huffman coding reached 21.9, against SZ3's 23.4. Huffman coding cannot go
below a bit a symbol, and it mixes calm regions with rough ones. Sorting groups into streams by width and packing narrow
groups several cells to a byte addresses both, and leaves zstd fewer bytes to code. The ratio is 29.7 at zstd levels 1
and -1, and 28.0 at -20, where the match search is nearly off. Level -5 was kept, between them. On a 4 KB chunk zstd's
frames made `small` worse than `fast` (4.62 against 4.71) and nine times slower, so tiny chunks stay `fast`.

## AVX2: many small costs

On a machine without AVX-512, `fast` had 18 times ZFP's speed, and the aim is 20. The work was done on a Zen 5 with AVX-512
turned off; the first machine was not measured again. No loop took over 30% of a profile. Speeds here are geometric means
over the six fields, each the best of 840 calls with the builds run by turns. A row includes those above it.

| Change | AVX2, GB/s | Ocean with land | AVX-512 |
|---|---|---|---|
| Before | 6.2 to 6.4 | 2.6 to 2.7 | 11.3 to 11.7 |
| Escapes without masked stores; codes narrowed several vectors at a time | 6.6 | 3.3 | 11.7 |
| Exact multiply-adds for the distance from the pivot and for the bin bytes | 7.0 to 7.2 | 3.3 to 3.5 | 11.7 to 12.2 |
| Transposing ahead of packing, in one loop; invalid cells counted in vector lanes | 7.4 to 7.6 | 3.7 to 3.8 | 11.9 to 12.4 |

Highway 1.0.3's masked store of 16-bit lanes is a scalar loop on AVX2; taking the escapes was 30% of the ocean field's time.
In nine runs of `codec_bench` by turns, the median against ZFP rose from 19.3 to 22.9 times, short of the 24 hoped for,
and two runs were still just under 20. Bytes and statistics were the same as before, bit for bit, on 10,000 random chunks.

These moved the mean by 1% or less, or lowered it, and were dropped:

- One test of the bound for a whole word or tile, finding the escapes only if it fails (by tile, 3% slower).
- Splitting the histogram's bitmaps into nibbles once for eight population counts.
- Prefetching 2 KB ahead in the sums and the quantiser.
- Summing and binning in separate loops.
- Cutting byte planes several vectors at a time.

## Wrong guesses

- The histogram was expected to be the largest cost. The largest in the first profile, at 29%, was copying out the
  result: g++ 12 compiles `std::ranges::copy` from a span to a pointer as a loop over bytes.
- Three passes over the chunk looked bound by the cache, and worth fusing. A chunk a quarter the size, which fits the
  second-level cache, ran no faster (9.2 GB/s both), so the passes stay apart.
- Highway 1.0.3's `TruncateTo` gives wrong bytes on its AVX3_DL target, from 32 to 8 bits and, on half vectors, from
  16 to 8. The first workaround ran into the second bug. The test that compares every target's output guards this.
- Masked stores for short runs of escapes gained only about 15% on the ocean field with land (3.1 to 3.5 GB/s, with other
  changes). Ragged coasts still encode at about half the speed of plain data.
