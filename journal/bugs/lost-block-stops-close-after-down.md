# A run with a lost block cannot be closed after `down` and `up`

**Open.** Found by the tester of the record. Two helpers lose their disks at once, and `status` rightly reports a block as lost. After `down` and `up`, `close` never ends, `down` fails, and `status` blames a restore of etcd.

**Cause.** A parked ledger does not keep that the loss was proved. It is proved again only if some helper remembers the holders, and after a restart none does. No fix has been tried, and there is no test. Closing the run before the `down` avoids it.
