# One of a local pool's three etcd members did not come back without its folder

**Found** by following a lead of the independent tests. `up` succeeded, and the pool ran on two members for good.

**Cause.** The member was started as part of a new cluster, which the others refuse.

**Fix.** If exactly one member has no log, etcd is restarted without it, so that no leader remembers how far it had come, and it then joins the existing cluster under its old name.

**Test.** The last of `tests/cli/test_lost_etcd.py`, which fails without the fix.

**Cost.** etcd is away for about two seconds. Its votes are forgotten, which could undo a write that only one other member had. Helpers take that for a restore.
