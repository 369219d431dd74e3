# Integers, vectors, static fields and stretched axes

Trials with Meep and a PETSc solver showed what a declaration could not say. Material ids had to be sent as floats. A velocity was three
unrelated fields, which ParaView does not show as a vector. A field sent once, with a huge `every`, read as NaN in all later steps. An array
indexed `[x, y, z]` had its x axis labelled z, and a stretched grid could not be described at all.

The send path sees a block as a box of C-order bytes, and was being rewritten. So each choice below leaves it alone.

The speeds are for one chunk of synthetic values on one core of a busy 32-core EPYC machine, the median of nine. They vary by a third between
runs, so compare only those in one table. Ratios are exact.

## Components

Three smooth float32 components on 5 x 128 x 128 cells, with a bound of 1e-3. One of them alone encodes at 8.7 GB/s and decodes at 13.2.

| Option | Ratio | Encode, decode GB/s | |
|---|---|---|---|
| Fold the components into the last axis | 10.4 | 7.2, 15.3 | The predictor takes a neighbour from another component. No statistics for a component or the magnitude. |
| Store a field for each component, and split blocks in the library | Not built | | One `send` becomes three, so BUSY could leave a third of a block saved. Three times the votes. |
| **The cell's type carries the count; the codec codes each component apart** | 12.8 | 4.2, 8.6 | Chosen. |

`size_of(dtype)` is then a whole cell, so cutting, digests, packs and reads needed no change. The price is in the codec: splitting, and a second
set of statistics for the magnitude. A chunk's statistics take 980 bytes, against 153 for one component.

The first version encoded at 1.8 GB/s, with over half of the time in the plain loops that split cells and take magnitudes. The wrong guess was that
the compiler would vectorise them once the count was a constant: that gave 1.9. Highway's interleaved loads for three floats or doubles gave the figure above.
Other counts still take the plain loops.

The top-level statistics pool all components, as NumPy's would. The magnitude was the other candidate, but a range-relative bound is checked against
those statistics, and unit vectors have a magnitude with no range at all.

## Integers

They go straight into the predictor that float codes use. Labels of 16 x 128 x 128 int32 cells compress 4.4 times at 3.7 GB/s; as lossless float32 they
gave 4.4 at 4.2. So the gain is exactness and the right type, not size. A uint8 mask encodes at 1.6 GB/s, which is more cells a second than either.

A chunk of 1 MiB would hold four times as many uint8 cells as the codec's working memory and the features' faces are sized for. A cell therefore counts as
at least four bytes in the limits on chunks and blocks. Statistics and analyses see integers as float64, which spared eight more copies of every vector loop.

## Coordinates

Every rank sends the declaration, etcd rewrites it at each handover, and every helper keeps it. For three fields on 4096³ cells:

| Option | Declaration | Sent by 80,000 ranks |
|---|---|---|
| No coordinates | 158 bytes | 13 MB |
| Coordinates in the declaration, once for each axis | 111 kB | 8.9 GB |
| **A static 1D field that has the axis's name, as in netCDF** | 284 bytes | 23 MB |

A hash in the declaration with the values sent apart would also be small, but needs a new message and a new stored file, and each rank must know the
whole axis to hash it. As fields, coordinates are saved, checked and published as all blocks are, and have units and attributes for free.

The price: they are unknown until the first step is published, and analyses do not see them. Features on a stretched grid therefore give no volume, mass or
centroid, rather than wrong ones. Attributes do stay in the declaration, and are limited to 16 KiB for the same reason.

## Static fields and deleting

A static field is due in the first step, and a reader takes it from that step's manifest. Naming it in every manifest would make each publication read the
first one, and let a manifest point outside its own folder.

`rm --before` keeps that first step whole. Keeping only its static part would need a second kind of manifest, and an exception in every place that takes the files
of a deleted step for garbage. It would also free little, since a pack mixes fields. `rm --all` deletes the first step last, so that a listed step is always whole.

## Axis names in VTK

Labels alone are not enough: with `[x, y, z]` stored as VTK's z, y, x, a vector's first component would point along the wrong axis. An image has a direction matrix
that could swap the axes, but a rectilinear grid has none. So the export transposes, in pieces near a cube, and writes their rows in place.

Attributes were first written inline in the XML. VTK 9.1 then failed to read a file with `>` in an array's name, so all arrays are now appended.

## Versions

A reader of version 1 ignores members that it does not know, so it would misread a static field or named axes in silence. A declaration that uses any new
property of a field has version 2, which that reader refuses by name. Others stay at version 1, so older readers go on reading the runs of older programs.
