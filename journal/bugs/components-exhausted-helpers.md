# A step of 10 MB took 3 GB in a helper

**Found** by an independent test of the stated limits. 20,000 blocks of two cells with 64 components killed helpers of 1.5 GiB, one after another.

**Cause.** Such a header has 66 sets of statistics: 40 KB once decoded, and three times that while it is parsed. Holders counted any header as 4 KB. The assembler read all indexes at once, and kept every header.

**Fix.** A record counts for its real size in the cache and on the disk, and a helper takes at most 2^20 of them. A pack's headers take at most 2 MiB. The assembler reads 16 indexes at a time, and merges statistics whenever they pass 16 MiB. The same step now peaks at 204 MB.

**A wrong guess.** With 8 MiB of headers in a pack the peak was still 728 MB, since 16 indexes are parsed at once.

**Test.** `tests/faults/test_many_components.py`, `LargeHeadersCountInTheCacheAndInPacks` and `KeepsOnlyTheSumOfStatisticsThatWouldFillMemory`.

**Cost.** Such a field makes a file for about 50 blocks. Where statistics are merged early, the last bits of a mean and a deviation depend on how the blocks were packed. Counts, ranges and histograms do not.

## At the full 524,288 blocks

On three helpers of 1.5 GiB, on a busy machine, the step was saved in 258 s and published 221 s later. The peak was 847 MB. Memory was not the trouble, but time on the loop was:

| Cause | Fix |
|---|---|
| A member sampled the first blocks that it lacked, which the others had, and so read the whole step on each poll | The sample is spread out, and a wide step is read in pages |
| Finding those blocks went through every register | A bitmap |
| The assembler took in 16 heavy indexes in a row, and merged 16 MiB of statistics at once | Past that limit it merges each as it comes, and it pauses after each MiB |

With the first two, another run waited 0.7 s at most while the step was sent, and not 6.6 s. It still waited 32 s while the step was published. With the third, no wait passed 1 s while the packs were read, and the peak was 833 MB.
That is held at 20,000 blocks by `tests/faults/test_heavy_step.py`. One wait of 2.6 s was left, just as the step appeared.

A profile of the helpers' loops found two more causes. When the step fills, all three members read all its votes from each other, and each message of another run waited behind pages of 8,192. When it is published, the assembler
freed every header on the loop, for 0.7 s. Pages now have 2,048 votes, a worker frees the headers, and the collector hands them over in turns. In one run each on a busy machine, the longest wait fell from 2.1 s to 1.5 s.

That is too close to call it fixed. Members still free the step's votes in one turn of the loop, which takes up to 0.9 s, and all three assemble a step that takes over 8 s.
`test_the_widest_step_does_not_hold_another_run_up` was therefore allowed to fail. Its blocks have two components, to keep it to two minutes, and it passed before these changes too, at 1.2 s.

Since then members free a wide step's votes 4,096 at a time, and defer to an assembler for 0.1 ms more for each block. The longest wait was then 0.05 s on three cores, so the test must now pass.
