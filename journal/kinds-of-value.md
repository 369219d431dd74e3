# Five axes, booleans, complex values, narrowed doubles and nodal boxes

Trials with real solvers found arrays that a field could not describe, and climate output whose attributes were far past 16 KiB. Whole steps were being built at the same
time, on the same types. The options below were weighed by reading the code; only the chosen ones were built.

## Five axes

| Option | |
|---|---|
| Five numbers in every extent | A box grows from 48 to 80 bytes. The codec, features, pictures and plug-ins are about three axes, and every `{nz, ny, nx}` would silently have become an empty box. |
| Fold the extra axes into the first | A block that has only part of the third axis is then many boxes. |
| Fold them into the components | At most 64, and a block must hold them all. |
| **A box keeps its grid, and gains a stack of grids** | Chosen. It takes 64 bytes, and nothing more when stored unless the stack is used. |

Code that cuts, tiles or reads goes by the five-axis view. The codec sees a chunk's grids as one taller grid, so it predicts the first plane of each from the last plane of
another. That costs ratio only where several grids fit in one chunk, and was not measured.

## Booleans and complex values

They are flags on `uint8` and on two float components, so the codec and the statistics did not change. Each part of a complex value gets the bound over √2, since users compare
`abs(a - b)` with it. A pointwise bound on each part already holds for the whole.

## Doubles as floats

Rounding and then compressing with the full bound breaks the promise by the rounding. A fixed share for the rounding would cost every block some ratio, and refuse values that
float32 holds well enough. So the codec gets the bound less 2^-23 of the block's largest magnitude, through the channel that a range-relative bound already had, and helpers check
it from the statistics as they do that one. It is 2^-23 and not 2^-24 because a value that would round to the fill value is moved to the next float.

With `rel_error` the rounding would have to fit the step's range, which no writer knows. Judging by the block's range would refuse every block of a constant background. The pair is refused.

## Nodal boxes

Trimming each box's last layer in the writer leaves everything after it alone: tiling, statistics and features are exact. But on a refined level the last layer often has no
neighbour, and would be lost. There boxes are stored whole, tiled without their last layers, and read in a fixed order on one thread. Statistics then count shared nodes more than once.

## Long attributes

A declaration is copied into etcd, whose requests are limited to 1.5 MiB by default, and from there to every helper. No helper reads attributes. So above 16 KiB the copy has their
digest, which still tells ranks that disagree. Sending them as a hidden static field was the other option: it would have shown in `status`, kept the first step from `rm`, and hidden
them until that step was published. The price of the digest is that a rank's largest frame grew from 2 to 6 MiB.

The Fortran module cut an attribute just above the old limit, and relied on the library to refuse it. With a higher limit that would have been silent loss, so it now keeps long ones on the heap.
