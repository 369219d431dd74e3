# Without etcd, runs with living writers went idle

**Found** by the tester of the ledger, in a pool of 32.

**Cause.** An uplink names all its runs to one helper, which passed over those that it had not heard of.

**Fix.** That helper passes such a run on to the helpers that its name picks, which have opened it.

**Test.** Only the tester's script, which takes 32 helpers and 90 s.

**Cost.** Three small messages every 15 s for each such run.
