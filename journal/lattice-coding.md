# The lattice coding

A burst's median sender stalls as long as a bare program that moves the same bytes, so only fewer bytes help, and a waiting rank has an idle core.
Published values must not depend on load, so the coding that load picks keeps the codes of `fast`. The targets were half of `fast`'s bytes on real fields at 1e-3,
0.6 on the generator, and 0.5 GB/s a core. It reached 0.43 and 0.65, at 0.40 to 0.56 GB/s on a busy machine. Ratios here are geometric means over the six real fields at 1e-3, in chunks, masks included.

## What each change gave

| Change | Ratio |
|---|---|
| `fast`; `small` | 17.3; 29.0 |
| Fitted weights for each edge zone, contexts, neighbours chosen greedily | 35.05 |
| From there: a masked cell repeats the cell to its left, not the mean of left and above | 37.04 (the ocean with land: 28.5 to 39.7) |
| From there: a sample counts mostly by its neighbours' errors, not by its own | 35.78 |
| Both, and start from all neighbours and drop the weakest | 39.78 |
| About half the samples, fewer candidates, eight coder states, a real frame | 39.6 |
| A plateau of one value becomes a mask | 40.26 (ocean velocity: 51.3 to 56.7; a synthetic blast wave: 30.2 to 49.9) |

Greedy choice was a wrong guess. It stalls where two neighbours help only together: the atmosphere jumped between 13.7 and 17.9 on tiny changes of a threshold, and gave 19.1 with elimination.
So was filling masked cells along the smoothest axis. On the ocean that is depth, and the lattice then lost to `small`. Copying from the row above gave 29.5, and from the plane before 23.6.

## Tried and left out

| Option | Gain | Why not |
|---|---|---|
| Five rounds of reweighting, on all neighbours | 0.8% | Half as much time again |
| 95 candidates and 64 weights | 0.4% | A third more time |
| Twice the samples | 1.6%, nearly all on the convection | Fitting is about a quarter of the time already |
| Weights for each of four bands of rows, or of planes | 2%; the generator loses 1% | Twice the fitting |
| Two predictors, chosen by the local errors (in NumPy) | 0.4 to 3.6% a field | Two fits, and two sums a cell |
| Contexts in quarter octaves; other weights in the context | Within 0.4% | |
| No left neighbours in the context, for a faster reader | -1.5% | Bytes are the stall |

A wavefront of 16 rows would let the reader use vectors. It was not built: edge zones then differ from lane to lane, and each step waits for three gathers.

## Speed

On the generator's block a cell takes about 7.5 ns: roughly 1.8 for `fast`, its decoding and the trial of `small`, 1.7 for the weighted sums, 1.5 for fitting, 1.1 for rANS and the rest for contexts and counting.
No part dominates, so another factor of two needs all of them. The trial of `small` stays because zstd's matches win on symmetric fields: on the magnetic field at 1e-4, and on a centred blast wave.

Scalar rANS with four states, with its counting, took a quarter of the time. Eight states held in doubles vectorise, keep 16-bit probabilities, and cost 20 bytes more a stream.
At first that was slower, because Highway 1.0.3's `Compress` copies a 2 KB table at each call. A byte shuffle replaced it.

The reader takes 12 to 15 ns a cell. Each cell's table depends on the cell before, and half of the time goes to three dependent loads.
Coding calm stretches of a mask eight cells at a time made masked fields 3 to 15% faster to read, for 0.1% of the ratio.

## The generator's target

A Gaussian field with the generator's measured spectrum, plus the white noise of rounding, has an entropy that allows a ratio of 14.4. That needs a predictor of unlimited reach,
and the target is 12.5. With 31 candidates the ratio was 10.8, with 64 it was 11.6, and with 95 it was 11.7. A chunk has only 16 planes, and the generator's periods are 47 cells and more, so the rest seems out of a stencil's reach.

## The skewed pass

Counting log bins by runs of equal neighbours, in words with few runs, made `fast` 10 to 25% slower on the three skewed fields. The counter stayed as it was.
