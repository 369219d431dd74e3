# After a restore of etcd, blocks on helpers that were still to start read as lost

**Found** by the simulation of restores, which was then told to allow it. An independent check called that a loosening. A run that was closed or went idle meanwhile never published the step.

**Cause.** A block was lost once every listed helper had answered. A restored etcd does not list those that joined after its backup. Snapshots also left the holders out, so a parked ledger had nothing to go by.

**Fix.** A block is lost only if this etcd has listed each of its holders. Helpers remember the incarnations that they have seen, an entry names its helper's last eight, and the assembler asks the four oldest helpers too.
For any other holder the step waits, and `status` names it as `unlisted-` and its incarnation, which `forget` takes. Snapshots keep the holders.

**What was dropped.** A roll of helpers in the store misses those that join while it is down. A mark in etcd for each drained helper grows for ever.

**Tests.** `simulate --restores` without the allowance, and `test_a_close_waits_for_holders_that_are_still_to_come_back` and the next test in `tests/cli/test_lost_etcd.py`.

**Cost.** 19 bytes a block in a snapshot. If the store loses a pack after its holders have drained and every helper has restarted, the step waits for a resend or `forget`, and is not called lost.
