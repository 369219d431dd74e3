# One faulty helper held a large block for 4.8 s

**Found** by pausing a helper as it wrote a block of 128 MiB. The wait for a receipt was the usual limit, up to 0.5 s, times one more for each 16 MiB: nine times.
The block also filled the uplink's 96 MiB, so another run's tiny blocks waited just as long.

| Option | Outcome |
|---|---|
| The helper reports its disk's headway, and silence is never scaled | Not built. Its loop checks a whole record in one turn, and a file system without direct writes shows no headway until the sync ends, so healthy helpers would be silent too. A disk that crawls would still need comparing with others |
| A fixed cap | Not built. Where every disk needs over a second for the block, both copies would be taken back and sent again |
| **Size alone adds at most 0.5 s. Only what other helpers take for as many bytes adds more.** A large copy that has arrived stays in the race | Chosen. Pieces of up to 16 MiB are judged as before |

Each run also has room for one piece in its uplink, whatever the others hold.

`test_large_blocks.py`, one run of each case on three busy cores. Seconds that the fault added to the block, and the other run's longest wait:

| Fault, and who compresses | cbc8131 | Now |
|---|---|---|
| Paused, rank | 3.35, 4.71 | 0.00, 0.66 |
| Cut off, rank | 1.57, 2.66 | 0.70, 0.28 |
| Hung disk, rank | 4.70, 5.17 | 0.16, 0.83 |
| Paused, helper | 2.04, 2.75 | 0.70, 0.52 |
| Cut off, helper | 4.06, 4.73 | 0.06, 0.96 |
| Hung disk, helper | 3.07, 4.43 | 0.79, 0.62 |

The block without a fault is the first of its connection, so the additions read a little low. With warm connections a pause added 0.97 s at 128 MiB, and 0.99 s at 64 MiB.

**A wrong first guess.** "What others take" was at first any piece's wait for its receipt, scaled by size. With every sync 0.25 s late, that took a small piece's latency for a rate, and a pause added 2.0 to 3.0 s from 64 MiB on.
Now only pieces of over 16 MiB count.

**What remains.** A hedge sends and syncs the block once more. Where a link or disk needs over a second for that, the fault adds over 2 s. Only a further copy, sent before any fault, could avoid it.
`tests/place/slow_block_test.cpp` has that as an expected failure.

**That further copy was tried.** Every encoded piece of over 128 KiB that gets copies began with one more, and the first two receipts won. The expected failure then passed.
But with no fault, a simulated burst of 128 blocks of 512 KB behind one link took 1.69 to 1.74 s, against 1.14 to 1.16. The cost is half as much again for every burst that its link limits, which is the usual kind.
If that link is what needs 3 s for a copy, the spare adds those 3 s to every block, where the fault adds them to one. Stripes and raw blocks would need spares of their own. It was not kept.
What is left to try is a block in several pieces, each placed by itself, so that a fault costs one piece. That changes the format of records and receipts.
