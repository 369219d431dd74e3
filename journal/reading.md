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

## What an export leaves out

An export straight after a job had 16 of its 200 steps, because publishing was behind. A reader has only the store, where a step that helpers still hold leaves no trace,
so it cannot know how many are to come. Asking the pool would need a key, and refusing open runs would end exports of running jobs. So `export` waits while steps keep
appearing, for 30 s at most, and then names what it may lack. Making the timeline the default for a restart was rejected too: it fails when runs disagree on a grid, and changes what existing programs get.

## Names of dask's chunks

xarray derives them from the arguments of `open_dataset` and the path's time of change, and a backend has no say. Two runs of one shape behind the same arguments
therefore shared their chunks. Returning dask arrays from the backend would make dask a requirement. The backend's variables instead override `chunk` and take a
random name, so two opens of the same run share no work, which is the safe side.
