# Staging took the room that `rm` freed on a shared disk

**Found** by an independent test of disks and repair. On a local pool's full disk, each deletion let almost no step out, until nothing was left to delete.

**Cause.** Helpers went only by `--staging-limit`. Ranks retry within milliseconds and packs after half a second, so two copies of new blocks won the room.

**Fix.** A helper takes no records while less than 256 MiB and less than an eighth of its file system is free. It then writes back what it has, which frees more than it takes, and deletes its spare segments.

That was not enough, as an independent check under load showed. Room comes back only by whole segments, and each helper had one of 19 MB on a disk with 8 MB free. A fast sender also used that reserve up between two looks at the free space.
So a segment is at most 1/256 of its file system, and the writer looks again after each 256 KiB.

**Not chosen.** Refusing blocks after a failed write. A helper that holds nothing has seen no failure, and would still take the room.

**Test.** `test_a_disk_that_the_store_shares_with_the_helpers_recovers` and `test_a_shared_disk_that_staging_has_filled_needs_no_deletion` in `tests/faults/test_space.py`.

**Cost.** That reserve is not used for staging on a disk of its own either. A file system under 8 GiB gets more and smaller files.
