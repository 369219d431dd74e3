# Checking bytes on their way to the store

**Problem.** A proxy flipped one bit of an upload. The server stored it, both staged copies were dropped, and an acknowledged block was unreadable for good. A bit that flipped in
a packer's cache did the same, since only records that came back from the disk were checked. A flipped bit in a cached header changed the step's label.

## Which checksum for S3

CPU-s per GB over 384 MiB that were in no cache, on one core of a busy EPYC VM. Three runs agreed within 4%.

| Checksum | Library | Cost | |
|---|---|---|---|
| MD5 | OpenSSL | 1.45 | Part of S3 from the start. About three times what a write cost in all |
| SHA-256 | OpenSSL | 0.66 | |
| SHA-1 | OpenSSL | 0.56 | |
| CRC-32 | zlib | 0.34 | |
| CRC-32 | libdeflate | 0.13 | |
| **CRC-32** | **ISA-L** | **0.078** | Chosen. Amazon's clients send it by default, so servers have had to learn it |
| CRC-32C | ISA-L | 0.076 | No cheaper in effect |

A server may ignore a CRC's header, or refuse it. One that has verified it repeats it in its answer, as MinIO does. So the first large write has both checksums, and later ones leave MD5 out only if the CRC came back.
One whose CRC does not come back after all is written again with MD5. Small files and every create always have MD5: it costs them little, and a manifest cannot be written twice.

**Rejected.** Comparing the `ETag` afterwards: it is MD5 too, is something else in an encrypted bucket, and comes after the damaged file is visible. Reading back: twice the traffic, and as late.
Sending the CRC alone at first: on a server that ignores it, an assembler could name the damaged pack before it is written again.

## A folder

A file system takes no checksum, so the file is read back with `O_DIRECT` between its sync and its naming, and compared. That is the dear part. With `store_bench`, old and new alternately, three runs each at a load of about 100 on 32 cores:

| 48 MiB packs | Before | After |
|---|---|---|
| Folder, CPU-s per GB | 0.11, 0.13, 0.49 | 0.30, 0.36, 0.37 |
| Folder, GB/s | 3.0, 4.1, 4.6 | 1.4, 1.4, 1.5 |
| MinIO, CPU-s per GB | 0.27, 0.49, 0.50 | 0.36, 0.62, 0.66 |
| MinIO, GB/s | 0.52, 0.59, 0.72 | 0.45, 0.63, 0.68 |

Reading through the cache would be nearly free, and would compare memory with itself. Overlapping the reading of one part with the writing of the next was not tried.

## What it costs the main job

`bench/run.py peak burst drain`, alternately on an idle 32-core EPYC VM, where the helpers and a folder store share one disk. The runs are in order, and every cell was verified.

| | Just before (18e91b8) | With the checks (e207013) |
|---|---|---|
| Peak, raw GB/s | 6.56, 6.15, 4.91 | 4.38, 4.21, 3.76 |
| Peak, worst lag, s | 0.63, 0.67, 2.01 | 2.50, 2.79, 2.93 |
| Worst stall in a burst, s | 0.45, 0.50, 0.47 | 0.58, 0.69, 0.70 |
| Draining half the pool, s | 0.28, 0.46, 0.38 | 0.65, 0.66, 0.79 |

The peak's CPU for each GB hardly moved, which points at the disk that now reads back all that it stores. On another VM, with the uid, the epochs, the new repair and the ballast as well, the gap was no wider:

| | cbc8131 | 18cd5a2 |
|---|---|---|
| Worst stall in a burst, s | 0.41, 0.52, 0.57 | 0.63, 0.68, 0.70 |
| Draining half the pool, s | 0.33, 0.43, 0.52 | 0.57, 0.65, 0.64 |

## Before the pack

A worker checks each chunk's checksum just before the write, which is one more pass of XXH3 over the pack and is not in the figures above. If one is wrong, the pack's records leave the cache, and the next try reads them from the disk. A header is encoded again and compared
with the checksum that it had when it was staged.

That left memory that changed [between the check and the write](bugs/memory-changed-during-a-write.md).

**Tests.** `tests/store/test_checked_writes.py` has a proxy before MinIO and flips bits in a running helper; all three cases fail at cbc8131. `tests/store/checked_writes_test.cpp` has the folder, and servers that ignore or refuse the CRC.

## Trying to make the read-back cheaper

A bare program wrote 12 MiB files from 24 threads on a busy VM. GB/s of three runs:

| Read back | |
|---|---|
| Never | 0.45 (cold), 2.60, 2.60 |
| After the sync, as now | 1.47, 1.51, 1.51 |
| After each 4 MiB | 1.83, 1.42, 1.62 |
| After each MiB | 1.73, 1.67, 1.54 |
| During the sync | 1.74, 1.65, 1.83 |

With two threads the last was the slowest. The disk takes about 0.7 of a write's time for the read, in any order, so the order was left alone. Checking only the buffer that the device was given would cost nothing, and would check less.
What can be saved is the journal's own reads, [when write-back keeps up](write-back-yields.md#yielding-only-when-intake-is-pressed).
