# Interpolation, and what `best` picks

On a smooth field the [lattice](lattice-coding.md) mostly codes the noise of its own rounding. Interpolating from decoded values does not: on a Gaussian bump at 1e-3 the ratios are 74 and 420.
Its values differ from `fast`'s, so a field must ask for it. The target was 1.5 times SZ3's ratio on the real fields at 1e-3, at twice its speed.

`best` has 41.6. SZ3 3.4.0 has 24.4 with its default settings, had 27.0 in earlier trials, and has 23.3 as the filter in hdf5plugin 6.0.0. So the ratio is met by any of them.

## Speed

That target is missed. Alternately on one core of a busy machine, `best` compressed at 0.37, 0.35 and 0.47 GB/s, and SZ3 3.4.0, built for that very CPU, at 0.36, 0.45 and 0.36.
The earlier guess that the target was near came from the plugin's SZ3, at 0.05, and from one timing on another field, at 0.22.

The roofline of this design is the lattice alone, at 0.46 to 0.56 GB/s and a ratio of 40.3. The profile is flat: the trial of `small` 10%, counting tokens 8%, rANS 8%, contexts 6% and the normal equations 6%, with nothing else over 4%.

| Attempt | Outcome |
|---|---|
| Four tallies of the tokens instead of two, so that equal neighbours wait less | 0.43, 0.48 and 0.46 GB/s against 0.47, 0.49 and 0.41. Left out |
| No trial of `small` | Not built. It would gain a tenth, and end the guarantee that `best` is never longer |

## Neither method wins alone

| Mean ratio of the six real fields | 1e-2 | 1e-3 | 1e-4 |
|---|---|---|---|
| Lattice | 115 | 40.3 | 19.3 |
| Interpolation | 146 | 40.0 | 17.6 |
| `best` | 148 | 41.6 | 19.3 |

Running both on every chunk halved the speed. Two rules avoid most of that. Interpolation is tried only if 256 sampled cubic residuals suggest under 0.75 bits a cell: above that, on the real fields, it never won by more than about 4%.
The lattice is skipped if interpolation is under three quarters of `small`. Over 19 fields at three bounds that lost at most 13% on a chunk, at a sharp front, and it loses 1.6% on the ocean with land.

## Options, each by itself at 1e-3

| Option | Gain | Kept |
|---|---|---|
| Fitted weights in the context, against fixed ones | 2.0% | Yes |
| A quarter of the fixed weights added to the fitted ones | 0.9% | Yes |
| Favouring the next axis in turn by 20% | 0.8%; 17% on the generator | Yes |
| Contexts of its own for the finest pass | 0.2% | Yes |
| Smaller steps and a dead zone in coarse passes | -0.4 to -2.6%; at best 0.7% at 1e-2 | No |
| Weights of their own for the first and last planes | 0.4% | No |
| Residuals of all coarser passes in the context, not only the last | 0.1% | No |
| 27 pairs or 35 earlier neighbours to choose from | None | No |
| Nearly twice the samples | 2%, half of it from the convection | No, for speed |

The smaller steps were expected to pay at loose bounds, as they had in the trials. With fitted contexts they did not.

## Exactness

The step leaves room for rounding, and the encoder still checks every decoded cell. If one fails, the whole chunk takes the lattice, so there is no second kind of escape.
No operation is fused, sums in the fit have 16 fixed lanes, and lanes past a row's end are zeroed, so nothing depends on the width of a vector.
In 3,800 random chunks of up to full size, encoded on one instruction set and decoded on another in a fresh thread, no hash or bound failed.
