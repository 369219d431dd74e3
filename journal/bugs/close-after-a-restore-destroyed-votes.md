# `close` after a restore of etcd made a ledger's members destroy their votes

**Found** by an independent test of the operator's tools. `close` rewrote the restored entry, and all three true members dropped their copies. Restoring an older backup and then a newer one did the same.

**Cause.** A member took a higher revision with another configuration for proof that it had been replaced. Revisions of two histories of etcd cannot be compared.

**Fix.** Only a later generation is proof (`fate_of`). Revisions decide only about an install that the same process took and never saw win. `close` also asks the store before it closes a parked entry.

**Tests.** `test_a_run_that_is_closed_at_once_keeps_its_blocks` and `test_an_older_backup_and_then_a_newer_one` in `tests/cli/test_lost_etcd.py`.

**Still open.** A restored etcd does not list the helpers that joined after its backup. Until they are back, blocks that only they hold are reported as lost, and a run that is closed in that time does not publish their step. `salvage` has the blocks once the helpers have started. A roll of helpers in the store would end this, but a drain while the store is down would leave names on it for good.
