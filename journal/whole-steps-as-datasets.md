# Whole steps in xarray and the exports

A dataset was laid out from declarations. A run of whole steps has none, and its fields may come and go, move and grow. So a survey of the manifests now finds the fields of both
kinds of run, and one layout still serves xarray, Zarr, netCDF and VTK. It keeps a pointer for each field and step, since a description for each would take gigabytes for 500 fields in 10,000 steps.

| Question | Chosen | Not chosen |
|---|---|---|
| A shape that changes, and rows | Pad to the longest, with `x_size` along the steps | CF's ragged arrays: compact, but `sel(step=...)` does not work on them |
| An origin that moves | `x_origin` and `x_spacing` along the steps, and no `x` | One grid that covers all steps: a moving window would be nearly all holes, and origins need not differ by whole cells |
| A field that changes its type | Left out with a warning, unless it is asked for | Refusing the dataset, as for a timeline: one of hundreds of fields would cost all |
| A `scale_factor` that changes | Refused | The newest attributes, as for others: earlier steps would be wrong |
| The time axis | A coordinate `time`, along the dimension `step` | `time` as the dimension: it breaks programs, and times need not rise |

A second index [makes xarray refuse to align datasets](bugs/time-index-broke-xarray.md). So `time` has one only during a selection.

## Levels in VTK

A field's origin is its first cell's centre, so strictly each level has another. Solvers give that, or the same corner on all levels, or no grid at all. All three can be told apart
from the numbers: a level with the coarsest's spacing covers the same region, and one with its origin starts at the same face.

VTK hides a coarse cell that a finer box covers, for all arrays at once. Fields that are never refined therefore stay an ordinary image. Where refined fields have different boxes, a level
gets their union, cut so that no two overlap.

A 1D field was first written as a strip of one cell. VTK 9.1 read it, but hid none of the covered cells, so such a field now gives only its coarsest level.

## Reading one of many fields

The xarray backend first took each step's shape from the JSON of all its fields. One of 500 fields over 200 steps then took 3.6 s of CPU. Asking for that field's shape alone, it takes 0.13 s.
Opening that dataset takes 0.32 s.
