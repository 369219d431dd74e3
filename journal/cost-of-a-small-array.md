# The cost of a small array, and a rank's memory

## The problem

A step of a million arrays of 4 KiB cost 19 to 20 µs of CPU an array in all processes, against a target of 15. Its stall was 1.9 to 2.4 times that of the same bytes as blocks, against 2.
And a rank that sent 730 MB grew by 293 to 302 MB, with a buffer of 268.

## The roofline

The same bytes as blocks of 8 MiB cost 3.8 µs for each 4 KiB, about 2.5 of them in the rank. That is the floor: a copy, a digest, the codec, two journals and a pack.
A stall of twice that of blocks thus leaves a rank about 2.5 µs an array for all else. Three system calls take some 0.6 of those: two hold signals back, and one looks for a fork.

## The profile

250 writers with 500 fields, in one process on one core, and three helpers on another. No function had 3% of the samples. These groups stood out:

| Share of all CPU | What |
|---|---|
| 9% | Helpers build MessagePack's tree of objects for an array's statistics, three times: each copy checks them, and the pack sums them |
| 6% | The rank allocates, checks and frees a description of the field for each array, and misses the cache on it in three passes |
| 5% | The rank shrinks parts that wait. That uses only idle time, and was left |
| 2% | Merging log histograms. Left |

## What each change gained

µs of CPU an array, in four alternating pairs of runs each, on a busy machine.

| Change | Where | Before | After |
|---|---|---|---|
| Statistics are read straight into their struct | Outside the rank | 8.7 to 9.9 | 7.5 to 8.1 |
| A run's steps and writers share their descriptions | In the rank | 8.6 to 9.7 | 5.4 to 8.4 |
| The same | The stall | 9.7 to 11.1 | 6.3 to 9.7 |

After both, all processes took 11.6 to 17.2 µs. [The first design](writing-whole-steps.md) had timed the check of a description, found it cheap, and kept none. The cost was in its memory.
A process with one writer and half a minute between steps has cold caches anyway, so it gains less than this benchmark shows.

Not tried: statistics as plain bytes, which needs a new stored format; and holding signals back once for many calls, which would let a handler's `exit` meet a held lock.

## Memory

The buffer counted parts that wait, raw or compressed. It did not count the record that is being built, a margin of idle slabs, the codec's workspaces, or what the allocator keeps of sent records.
With 800 MB of lossless noise a rank grew by 296 to 316 MB.

The first guess was that freed slabs stayed with the allocator. Giving their pages back changed nothing: 285 to 326 MB. Keeping records in slabs too would bound all of it, but costs a copy, and their sizes vary. It was not tried.
