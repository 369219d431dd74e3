# A disk that died under a living helper was never repaired

**Found** by an independent test of the records. One helper's file system was shut down, so that every call gave EIO. A second helper was lost 30 s later, and 7 to 11 of 99 saved blocks with it.
The first had logged nothing. Draining it took 90 s.

**Cause.** Partners counted on a helper for as long as its process answered, and a helper with nothing to read or write did not touch its disk.

**Fix.** A helper that holds records reads a page of one twice a second, past the cache. If that fails, or hangs for 5 s, it logs an error and stops vouching for its records. Its partners then [repair](repair-waited-for-the-lease.md) them,
and their word that a record is stored frees a drainer. It drops nothing, in case the disk comes back. A write would be a worse probe, since a full disk still has its records.

**A mistake in the first fix,** which a second independent test found with a loop device: when the direct read failed, the probe read again through the cache, which has all that a restarted helper has recovered.

**Tests.** `test_a_disk_dies_under_its_helper_and_later_the_other_holder_is_lost`, which failed before, and `RecordsOfADiskThatDiesUnderItsHelperAreRepaired`.

## Votes, and a deleted folder

**Found** by reading the fix, and the second also by an independent test of the records, which lost 4 to 22 of 199 blocks. A ledger stayed on a dead disk for as long as nothing was written to it. And a helper whose folder had been
deleted went on syncing blocks and votes to open files with no name, which counted as copies.

**Fix.** The journal of votes is probed likewise, and a member whose copy may be lost hands the ledger over if another helper can take it. A sync fails if its file has no name left.

**A mistake on the way.** At first a helper shed every ledger for 5 s after a failed read. Two whose files had been deleted, and whose disks took new ones, passed a ledger to and fro ten times a second. Now only the copies that it had at the time are suspect.

**Tests.** `test_the_disks_of_a_ledger_die_one_after_another`, whose three cases failed before, and `AWriteToADeletedFileFails`. For stripes, `test_a_disk_dies_under_its_helper_while_the_store_is_down_and_then_another_is_lost` found no further fault.

## A disk that takes writes and fails reads

Such a helper went on giving receipts for copies that it could not read. It now takes no records while its latest probe has failed. Once it holds nothing it has nothing to probe, so it takes records again for up to half a second, and
their partners repair those. `test_a_disk_that_takes_writes_and_fails_reads_gets_no_more_blocks` failed before.

The first fix refused records for 5 s after a failed read. An independent test then killed another helper of a pool of three just after the disk had recovered, and every send waited for 4.5 s.
Now only its partners distrust the disk for that long. `test_a_helper_takes_blocks_soon_after_its_disk_has_recovered` failed before.

## Cost and limits

**Cost.** Four reads of 4 KiB a second, and an `fstat` for each sync. Partners are asked every second even while their links are in use.

**What is left.** The probe reads one page, so it finds a dead disk and not a bad sector. A damaged record is still found only when it is read. In a pool of three the ledger stays where it is, and `status` names the helper.
