# Senders left too little room to repair stripes

**Found** by a tester of the data path. With the store down and staging full, the loss of one of nine helpers was never repaired, and another loss 30 s later destroyed blocks.
The project's records had the like for helpers that share a disk.

**Cause.** The reserve allowed two bytes for each lost one. But a lost record of a stripe gets f + 1 copies, and a lost parity gives each of its k records f more: 2.6 bytes for one failure, and 5.3 for two.
It also took one helper for a failure where a whole domain may go, and each helper counted the free bytes of a shared disk as its own.
And other helpers' copies could fill the one helper that was able to rebuild a record.

**Fix.** `share_for_repairs` works the reserve out from the pool's domains, the width of its stripes and the failures that it bears. A helper keeps as much free on its disk for all the helpers of its machine.
While it has records to rebuild, it takes no copy that would need their room.

A tester of this fix found the repair of one of three equal domains 7 to 20 MB short. So copies between domains of several helpers get the same margin of a quarter as stripes.

**Tests.** `RepairRoom.ALostDomainNeedsMoreThanItsMeanShare`, `FullStaging.HasRoomToRepairStripes` and `StagingSpace.ARepairLeavesRoomOnADiskThatHelpersShare`.

**Cost.** While the store is down, sends are busy sooner: from 48% of the staging limit in a pool of four, where it was 58%, and from 19% in a pool of five that bears two failures, where it was 44%.
Helpers of one machine that have a small disk each keep more free than they need.

**Unequal limits.** The same tester gave two helpers four times the `--staging-limit` of the others, filled the pool with the store down, and lost one of the two. 80 MB stayed exposed, and the next loss destroyed blocks.
Each helper's entry now has its limit. None takes more new records than the mean limit outside the f + 1 largest domains allows, so a large limit on only a few helpers gains nothing.
`FullStaging.HasRoomToRepairAHelperWithALargerLimit` shows it.

[A pause used the reserve up](pause-used-the-room-for-repairs.md) too.
