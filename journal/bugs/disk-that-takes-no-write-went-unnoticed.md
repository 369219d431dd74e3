# A disk that read, but took no write, went unnoticed

**Found by** the testers of the core and of the operator's tools. Release 0.3.0 has it too.

**How it showed.** A ledger's member whose syncs hung stayed a member, so a plain restart of another stopped the run. No repair began for what it held. A disk that had become read-only raised no alert either.
Each time, `status` said that the pool was healthy and bore one failure.

**Cause.** The watch on a disk only read from it.

**Fix.** It also sees every write.

- If none ends for 5 s, and a further second for each 8 MiB that waits, the disk counts as hung, just as if a read did.
- If the last write of a block failed, and not for want of space, the disk is an alert and does not count in what the pool bears. Its partners still count on what it can read. A member whose write fails already left its ledger.

At first that alert lasted until the next block, so a mended pool with no load bore no failure, which `test_blocks_out_of_reach.py` showed. Such a disk is now tried twice a second.
The first trial wrote one byte. A tester of that fix showed that it ended the alert under a limit on the size of files, or if only the journals' writes failed. It now writes and syncs the last 256 KiB of a full segment, in a sparse file.
A limit between a segment's size, at most 16 MiB, and that of a larger block still passes the trial.

**Tests.** `test_a_member_whose_syncs_hang_is_replaced` and `test_a_disk_that_takes_no_write_is_an_alert_until_it_takes_one`.
