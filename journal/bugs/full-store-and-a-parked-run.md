# A full store never recovered once its run was closed or idle

**Found** by an independent test of disks and repair. The room that `rm` freed went to parts of 47 later steps, and nothing was left to delete.

**Cause.** A holder asked the ledger's members which step is next, and a parked ledger has none. Drainers and restarted helpers did not ask at all.

**Fix.** While a parked run's last members are publishing, a holder counts the published steps in the store instead. A restarted helper keeps the rule for all that it finds on its disk. A drainer keeps it for 30 s if others can take its records.

**Test.** `test_a_full_store_recovers_after_its_run_is_closed` in `tests/faults/test_space.py`. The changes for drainers and restarts came from reading the code, and have no test of their own.

**Cost.** A listing before each pack, after a failed write. A restarted helper may put later steps off by half a second at a time.
