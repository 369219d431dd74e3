# Three leads of a check under load

Twenty-one loads recorded 59,217 requests under 506 faults, changes of shards among them, and 144 resizes. No saved block was lost, but on shards that were destroyed, and no value was wrong. These three are open, and have no test yet.

**BUSY after IN_DOUBT.** A rival had the writer's place. The writer got IN_DOUBT twice, with "the pool has yet to say where its writer stands", then BUSY, and then Conflict. By reading, `Writer::end_step` answers IN_DOUBT for a resend without counting a doubt, so a later attempt may say BUSY.

**`status` hides a remedy.** If all members restart and one comes back with a new folder, the ledger [waits for `forget`](../members-are-never-reused.md). That ended the wait with no loss, but only the helpers' logs ask for it.

**Late steps.** In one load on MinIO, on a busy machine, 423 steps were published over 10 s late, some by 26 s. It was not traced.
