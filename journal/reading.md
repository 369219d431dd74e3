# Reading, exports and deletion

## Threads were clearing the same pages

Reading a 512³ float32 field (64 blocks of 128³, mirrored copies of a turbulence field at 1e-3 of its range, ratio 5.8)
through Python met the target of 2 GB/s on one thread, but the work per CPU-second fell by half on eight. The guess, not
confirmed with a profile: NumPy asks for huge pages, neighbouring blocks share them, and threads that first touch one
together each have the kernel clear a page. So threads now take blocks that lie far apart (884cbbc; its parent takes them in
order). Medians of three alternating runs of `bench/reader/read_speed.py`, on a busy 32-core AMD EPYC:

| Threads | In order | Far apart |
|---|---|---|
| 1 (the same code path) | 2.6 GB/s | 3.0 GB/s |
| 4 | 7.0 | 7.9 |
| 8 | 9.2 | 10.4 |

Far apart won all three pairs at four and eight threads, but the first row shows that the noise is as large as the gain.
Scaling is still well below linear. The unit of work is a block, so a field of one block reads on one thread.

## One layout for xarray, Zarr and VTK

Dimension names, staggered axes, name clashes and tile sizes are decided once, in `src/reader/dataset.cpp`, and Python gets them as
JSON. A test holds the Zarr export identical to the xarray backend. The cost is that opening a dataset reads every manifest,
for the labels.

A field with a slower cadence could have had a step dimension of its own. It shares `step` and reads as a hole where it is not
due, because then `sel(step=50)` works on the whole dataset, a run that changes the cadence still joins a timeline, and Zarr stores
nothing for those steps.

## When a newer run takes over the timeline

Taking over at its declaration is the simplest rule, but a restart that dies before it publishes would then hide good steps for
ever. So a run takes over with its first published step. Deleted steps still count as published, or pruning a run would bring an
abandoned run's steps back.

## Deleting

Tombstones are written, and their folder synced, before any pack goes. The mark that hides a whole run comes last: written
first, a crash would leave a run that takes up room and that `ls` and `rm` no longer see. `removal_test.cpp` stops the deletion at
every write.

`salvage` first defaulted to the newest run. That run is usually the restarted job, still open, so the error would have told the
user to close the wrong one. Like `rm`, it now wants `--run` when there are several.
