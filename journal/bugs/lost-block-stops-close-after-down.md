# A run with a lost block cannot be closed after `down` and `up`

**Found** by the tester of the record. Two helpers lose their disks at once, and `status` rightly reports a block as lost. After `down` and `up`, `close` never ends, `down` fails, and `status` blames a restore of etcd.

**Cause.** A parked ledger did not keep that the loss was proved. It is proved again only if some helper remembers the holders, and after a restart none does.

**Fix.** The vote of a lost block is parked without its holders.

**Test.** `test_a_run_with_a_lost_block_can_be_closed_after_down_and_up` in `tests/faults/test_recovery.py`.

**Cost.** None.
