# Reads over many steps, and of scattered cells

## The problem

With 20 ms a request, probes and exports went at 14 steps a second. Each step took a manifest, a listing for
deletion marks and a pack, one after the other, and a whole step its index too. An index array was read as the
evenly spaced cells around it, which for scattered cells is the whole field. A strided read made a request for each
chunk, where the whole field made one for 8 MiB. A timeline's `follow` listed every manifest ten times a second.

## Many steps

The format needs two requests a step, or three for whole steps, and each depends on the one before. With 64 under way,
1,000 steps cannot take under 0.63 s, or 0.94 s. The store's 16 calls at once would give 2.5 s and 3.75 s, which misses 3 s.

| Option | Verdict |
|---|---|
| 64 steps at once on threads, and one look at the deletion marks | Taken. The S3 client already keeps 64 connections, and it serves slow mounts too. |
| Threads in Python | Not tried: C, Fortran and the exports would each need their own. |
| Keeping every manifest that opening a dataset has read | Not tried. It saves a request a step, but a manifest of 2,000 blocks is large. |
| A file of figures over steps | Not tried: a new stored format, and no help for cells. |

An export keeps as many steps under way as have 32 MiB in their largest field, so large steps still go one at a time.
Under dask a probe is a task for each step, and dask decides how many run. Points that differ from step to step, as along a
path in xarray, are still read a step at a time.

## Selections

An axis has a slice or a list, and lists may be paired into points. A counting sort puts a list into buckets about a chunk
in size, so each chunk looks only at the entries near it. Python then shapes the result with views. Points that are
over a 64th of the cells are read as the box around them, since each costs some 50 bytes of indexes. Those, and dense masks
over several axes, take the whole field's time and then NumPy's.

A 512³ float32 field in 64 blocks, on three cores of a busy machine, medians of seven reads in ms, one run each:

| Read | Before | After |
|---|---|---|
| All | 645 | 623 |
| `[..., ::2]` | 525 | 664 |
| A mask on the last axis | 983 | 647 |
| A mask on each axis | 680 | 785 |
| The last axis shuffled | 2,175 | 536 |
| 20 cells | 441 | 24 |
| 100,000 cells | 938 | 498 |

Decoding took nearly all of the whole field's time, and the load moved that by a quarter between like reads. So only the larger gaps mean anything.

## One way to fetch chunks

`read_block`, a store that read ahead for small blocks, and the analyses' reader each joined requests and checked chunks
in their own way. `store/chunk_reads` does it for all, on chunks and not on blocks, which is also what joins strided reads.

## Waiting

Manifests appear in order and stay, so a wait for a new step finds the last by doubling and halving. A timeline lists its steps at first, at its end
and when its runs change, and otherwise asks each run for its next step. A wait remembers the deleted steps that it has passed.

Python now makes every call to a store on another thread, since a folder can hang as a server can. The thread lingers
for 50 ms, so a loop starts only one. Reading one cell took 0.2 ms before and after.

## Later: masks, and dask

`./run bench selections` alternates each of 25 indexes with the whole field, so that load cancels out. Slices and planes were within the noise of the target or under it, but for `[..., ::2]`. Masks were the worst.
These are multiples of the whole field's 69 ms, for 512³ float32 in a folder, on two cores, one run each:

| Index | Before | After | By |
|---|---|---|---|
| A random mask of half the cells | 13.6 | 2.0 | The mask goes to the library as bits. A count for each 256 gives any cell its place in the result, so chunks are still gathered side by side |
| The same over the last two axes | 7.4 | 1.2 | The same |
| A ball | 2.4 | 1.3 | The same |
| `[..., ::2]` | 1.3 | 1.05 | Unrolling the copy |
| Points on 5% of the cells | 3.8 | 5.6 | Nothing changed: that is the noise of NumPy's random reads beside other work |

It has a cost in a field of 64³, whose blocks have rows of 16 cells: the ball went from 1.3 to 2.7 times half a millisecond, and a rare mask from 1.0 to 1.5, while the half went from 5.0 to 2.9.

The target cannot be met in general. The whole field costs 1 ns of CPU a cell, and half of that is decoding, which any index that touches every chunk pays too.
Points on 5% of the cells leave 10 ns for each, in which to check 24 bytes of index, sort it by chunk and write at random. A mask must be read twice, to count and to pack it, which NumPy does on one thread.

Under dask a probe over 1,000 steps at 20 ms a request took 35 s, or 46 s for whole steps, on two cores. A chunk now has the steps that fit in 32 MiB, and it takes 1.4 to 1.6 s, or 2.3 to 2.4 s.
Dask passes a slice down to the read, so picking one step still reads only that. Large fields get few steps to a chunk and gain little. Reading ahead for them was weighed and not built: it would guess, and `[::100]` would read 64 times too much.

## Later: points sorted side by side, and masks packed with vectors

Threads sort batches of 65,536 points. One word holds an entry's number and its place in its bucket, so no chunk reads the lists again. Python checks a list in one pass, does not copy it, and no longer reads dense points as the box around them.
Masked cells of four or eight bytes are packed with Highway's `Compress`, and bits are counted inline.

Multiples of the whole field's 70 to 93 ms, for 512³ float32 on two cores of a busy machine. Old and new ran alternately, and each figure is the median of seven pairs:

| Index | Before | After |
|---|---|---|
| Points on 1% of the cells | 1.62, 1.83, 1.87 | 0.71, 0.80, 0.74 |
| On 5% | 2.72, 1.82, 2.40 | 1.74, 1.43, 1.78 |
| A random mask of half | 2.01, 1.71, 1.94 | 1.76, 1.61, 1.58 |
| A ball | 1.47, 1.34, 1.35 | 1.15, 1.27, 1.25 |

In one run at 64³, points on 5% went from 1.45 to 1.69, and the half mask from 2.84 to 2.19.
`Compress` alone gained nothing that one run could show (1.96): the guess that moving cells one by one took the time was wrong. The changes for points were timed only together.

What is left, by profiles. In the whole field's read, clearing pages and copying rows cost about as much as decoding, and that is all that an index can save.

- The half mask takes 13 ms on one thread for NumPy to count and pack it. Its copies then cost about twice the whole field's, probably because they end within cache lines.
- A point costs about 9 ns to sort and 13 ns to find and write, where the target leaves 10.
- A shuffled last axis stays at 1.5 to 1.7. Its copy takes 0.9 ns a cell, and four blocks each write into nearly every cache line. Decoding such neighbours together was not tried.
