# Quantiles of skewed fields

**Problem.** Quantiles came from 64 even bins. For 2^21 cells of `exp(2 * normal)` the median read 256, and is 1.00. The stated error of 512 was true and
useless. Two of the six real fields of the codec's benchmark have 78 to 92% of a chunk's cells in the two bins at zero.

**Wanted.** An error that always holds, results that do not depend on the order of merging, old manifests as they are, and no cost for ordinary fields.

| Option | Outcome |
|---|---|
| Decode the field when a quantile is asked for | Not built. A step can be 16 GB, and under `rel_error` the small values are gone. |
| A sample of each chunk | Not built. Nearly free, but its error is only likely, and a stride can beat with the grid. |
| Log bins for every chunk | Not built. Every field would pay what the skewed ones do below. |
| Log bins if a quarter of the cells are in the two bins at zero, or half of a one-signed chunk in eight | Built. It also took all of the turbulence field, which fell from 5.5 to 3.3 GB/s, although its even bins gave the median to 0.05%. |
| Log bins if half of the cells are in the two bins nearest zero | Chosen. One of that field's three chunks is left. |
| The same with eight 16-bit counters to a bin, for four of 32 | Built. No gain outside the noise, so neighbours waiting for one counter is not the main cost. That was a wrong guess. |

What makes the choice by chunk possible: an even bin and a log bin are both intervals from `k * 2^e` to `(k + 1) * 2^e`. So one list holds both kinds, and a
chunk without the further pass, or an old record, gives its even bins. Intervals may overlap. Putting every cell on its lower edge, and then on its upper one,
brackets a quantile; the estimate spreads each bin's cells evenly. A merge never drops the list, even if the sum is not skewed, since that would depend on the order.

| Median of | Exact | Before | Now |
|---|---|---|---|
| `exp(2 * normal)` | 1.0016 | 256 ± 512 | 1.0017 ± 0.12 |
| Ocean with land | -1.460e-6 | -5.1e-3 ± 0.031 | -1.461e-6 ± 0.089e-6 |
| Ocean velocity | 0 | 0.0067 ± 0.016 | 0 ± 0 |
| Turbulence | 15.951 | 15.959 ± 8 | 15.955 ± 0.95 |

**Cost.** `codec_bench --repeats 5 --no-avx512` in `fast` mode, four times in turn with the release, on a loaded machine. Compression in GB/s:

| Field | Before | Now |
|---|---|---|
| Turbulence | 4.2, 4.2, 5.1, 4.8 | 3.4, 3.5, 3.3, 3.3 |
| Ocean with land | 2.9, 3.0, 3.8, 3.8 | 2.0, 2.0, 2.1, 1.9 |
| Ocean velocity | 7.1, 7.4, 8.9, 9.8 | 4.4, 4.3, 5.6, 4.2 |
| Atmosphere, not skewed | 5.0, 5.1, 6.4, 5.4 | 6.5, 5.2, 5.4, 5.2 |
| Geometric mean of all six | 5.7, 5.8, 7.2, 7.0 | 5.1, 4.9, 5.3, 4.7 |

The pass takes about 0.5 ns a cell, with a scalar increment for each. Counting in bit slices, as the even bins do, is the next thing to try.

**Limits.** Only skew towards zero is refined: 300 ± 1 beside one cell of 1e20 gets a median within 32. A chunk just short of skewed can leave its
median with an error of half its value, which is then what is shown.
