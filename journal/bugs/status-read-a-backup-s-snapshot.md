# `status` read the snapshot that a backup named

**Found** by an independent test of the operator's tools. etcd was restored from a backup in which a run was idle. For a minute, until the run left the pool, `status` showed it as idle with nothing unpublished, though it had since got a gap or been closed.

**Cause.** It read the snapshot that the entry named, and took `closed` from the entry too.

**Fix.** For a parked ledger it reads the store's newest snapshot, and looks for the mark `closed`.

**Test.** `tests/cli/test_status_after_a_restore.py` fails without the fix.

**Cost.** One more read for the status of an idle run. `status --brief` asks no store, and so still shows the entry.
