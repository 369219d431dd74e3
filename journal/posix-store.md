# Writing packs to a folder

**Problem.** Every stored byte passes through this code on a helper, and the helpers' CPU-seconds are the cost figure.

## Buffered or direct
`store_bench`, eight writers, ext4 on a busy VM. CPU-seconds per GB in each of three interleaved runs:

| Pack | Buffered `writev` (f662025) | `O_DIRECT`, 1 MiB buffer (e3065ab) | `O_DIRECT`, 4 MiB buffer |
|---|---|---|---|
| 256 KiB | 3.3, 3.1, 3.2 | 1.7, 3.9, 3.2 | 3.3, 3.4, 3.3 |
| 1 MiB | 1.2, 1.1, 1.3 | 0.8, 1.2, 1.1 | 1.0, 1.0, 1.1 |
| 8 MiB | 3.6, 3.1, 0.66 | 0.37, 0.42, 0.37 | 0.42, 0.44, 0.40 |
| 48 MiB | 4.1, 2.5, 0.65 | 0.30, 0.39, 0.28 | 0.31, 0.29, 0.30 |

For this table the size threshold was lowered to 128 KiB. Large buffered writes ran at 1.0 to 2.4 GB/s and direct ones at
1.2 to 1.7. Direct writes cost about half as much as the best buffered run and a tenth as much as the worst. At 1 MiB
the cost of making and syncing a file dominates, and buffered writes were faster (1.2 to 1.5 against 0.9 to 1.1 GB/s).
So files of 2 MiB or more go direct, through the smaller buffer. The price is that a pack read just after it was written
comes from the disk.

Only ext4 and XFS get this. On NFS each direct write would wait for its round trip, and there was no NFS server to
measure on.

The first runs showed up to 37 CPU-s per GB for small packs with either method. The profile blamed the benchmark: ext4
without a journal skips recently deleted inodes one by one while it holds the folder's lock, and the other writers spin.
The benchmark now deletes last. It is one more reason to keep packs large.

## Folders
A folder that exists may not be durable, if its maker died before syncing the parent. Syncing the whole path on every
write would take five more syncs. Remembering paths is wrong, since another helper may remove an emptied folder and make
it again, and remembering inode numbers is wrong too, since ext4 reuses them at once. So the store keeps the folder open,
which pins its number, and compares that with one `stat`.

The first version made the store's root again if it was missing. That would turn an unmounted store into an empty one,
and lose what was written there when the mount came back. A root that has been seen is now never made again (bf51e26).
