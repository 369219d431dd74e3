# Three leads of a check under load

Twenty-one loads recorded 59,217 requests under 506 faults, changes of shards among them, and 144 resizes. No saved block was lost, but on shards that were destroyed, and no value was wrong. The last of these three is open, and has no test yet.

**BUSY after IN_DOUBT.** A rival had the writer's place. The writer got IN_DOUBT twice, with "the pool has yet to say where its writer stands", then BUSY, and then Conflict. That is [fixed](busy-after-in-doubt.md).

**`status` hid a remedy.** If all members restart and one comes back with a new folder, the ledger [waits for `forget`](../members-are-never-reused.md). That ended the wait with no loss, but only the helpers' logs asked for it. Now `status` does, whenever a ledger lacks a quorum of intact members and one's id has another folder. The test is `test_a_member_whose_folder_was_replaced_in_a_power_loss_can_be_forgotten`.

**Late steps.** In one load on MinIO, on a busy machine, 423 steps were published over 10 s late, some by 26 s. It was not traced.
