# A helper's CPU for a block, and its memory in a shrink

## The problem

A helper passed over each byte nine times, and made 59 system calls and 15 sleeps for a block of 8 MiB. A bare prototype with extents in place of records needs about a quarter of its CPU. The aim for records was 0.4.

## The profile, and what was tried

These are shares of the helpers' samples, for blocks of 8 MiB that ranks compress, in one profile before and one after, on a busy machine.

| Change | Result |
|---|---|
| Test a pack's read-back against the ranks' checksums | It replaces two hashes of memory and the comparison by one hash, and proves more. Those passes fell from about 7.5% to under 2%. On S3 one of three passes goes |
| The journal's writer syncs what it wrote, and looks at the disk's space | Two wake-ups for an append instead of three or four. The journal's threads fell from 19.6% to 17.6% |
| Write from the received buffer, with no copy | Not built. In a bare program, a direct write of 1.1 MB took 141 to 143 µs from its place, and 157 to 182 µs by a copy into a huge page. Small pages cost the kernel most of what the copy costs. That is 1 to 2% for the journal and as much for packs, which would need padding |
| The ranks' checksums for the journal too | Not built. Its hash is 1 to 2%, and warms the bytes for the copy |
| A larger thread cache in malloc, and no fast bins | 1.02 for 8 MiB and 0.95 for 4 KB, in one pair each, which is within the scatter. Left out |

The guess that the passes over bytes were worth most was wrong for copies, and right for the checks of a pack.

## What is left to the roofline

The aim is missed. In two pairs side by side on a busy machine, `cost-8mb` took the helpers 0.84 and 0.88 of 68db1369's CPU, and `cost-4kb` 1.04 and 1.00.
The loop's thread has 62% of what remains, and no line of it is large: going to sleep and waking others 11%, receiving 8%, sending 5%, malloc 5%, and the checks on arrival 4%.
A block is about seven messages in and seven out: offer, grant, bytes, progress, receipt, the sender's word on partners, and its shares of parity, prepare and commit. Each wakes the loop.
Only fewer messages for a block would halve that, which is what extents with credit granted ahead are for. Blocks of 4 KB have no passes to save, and are as before.

## Memory in a shrink

Twelve helpers, each of which could write 600 Mbit/s to the store, were cut to three under a backlog of 8 MiB blocks. These are the peaks of the three that stayed, on four cores of a busy machine.

| | MB |
|---|---|
| 68db1369 | 211, 221, 241 |
| Before | 258, 268, 289; and 285 in another run |
| What is read back takes room from the cache, beyond a quarter more | 231 to 264, in three runs |
| **The same with no margin** | 210 to 242, in two runs |

Under a backlog the cache filled with the newest records, which are needed last, and four packs were read back on top of it. At the peak of 285 MB about 190 MB were in use, and 70 MB or more were holes in the heap.
So 256 MB is a measured figure with little margin, and no enforced limit. Buffers of one size would close the holes.
