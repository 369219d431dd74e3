# Every mark of "no data" counts, wherever cells are measured

A field has up to four numbers for a cell without data: the fill value, `missing_value`, and in float64 the twin of each in the other precision. Statistics and analyses knew only the first.
Land marked 1e20 by `missing_value` made a mean of 282 into 2.5e19, and hid a field's latest date from the exports. To make one number do for twins, writers changed the bits of lossless fields.

## The design

`NoData` shows statistics and analyses a copy of a chunk in which one mark stands for all. The stored cells stay as they were sent. A field with one mark needs no copy, and a chunk needs one only if it holds a second mark.

In whole steps a writer may not know the mark: only rank 0 gave it, or it was given before a restart. Each section says which mark its writer knew, and the assembler holds that against the run's before it drafts the step.

| The writer had another mark, or none | The step |
|---|---|
| The field is lossless | Helpers decode it and count it again, by the pass that counts shared nodes, before its analyses. That is spared if the writer had no mark and its range of values has none. |
| The field has an error bound or `as_float32` | It is not published, and the job fails. A mark and its neighbour are the same bits by then. `salvage` gives the blocks. |

## Options that lost

| Option | Why not |
|---|---|
| Compare only the writers of one step | It needs no memory of earlier steps. But after a restart all writers agree on no mark, while readers still mask the lasting attribute. |
| Refuse lossless fields too | Codes that give attributes on rank 0 alone are common, and their cells are intact. |
| Teach the codec's kernels a set of marks | Every field would pay for further comparisons in its inner loops. |
| Refuse a rounded step only if a cell is near the mark | The job would fail at some late step, by its data, and not at the first. |
| Mend old steps' statistics as they are read | A lazy `open_dataset` would read the whole run. Where an old extreme is the `missing_value`, dates stay numbers. |

## netCDF's default fill values

Without a `_FillValue`, netCDF's tools hide a real 65535 in `uint16`, even with filling off. CDO does so in bytes too. Any `_FillValue` makes xarray turn the integers into floats, and a field may use every number of its type.
So a netCDF export watches its cells, and is written again with a wider type if one is the default. With 64 bits there is no wider type, and it is refused.

Widening in Zarr too broke the promise that `open_zarr` gives the field's type, and a look at the statistics beforehand cost a request for each step. Zarr has two copies of its metadata, so only netCDF's gets a fill value, which no cell has.
