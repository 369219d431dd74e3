# `up` started an empty etcd under running helpers

**Found** by an independent test of restoring etcd. A local pool's etcd had lost its data. After `up` the pool was "Healthy", but no new run could be opened.

**Cause.** The helpers kept their copy of the old etcd, at a higher revision.

**Fix.** `up`, `scale` and `down` end the helpers first if no member of etcd has data, and start them again.

**Test.** `test_up_restarts_the_helpers_if_etcd_has_lost_its_data` in `tests/cli/test_lost_etcd.py`. The fix costs nothing otherwise.

The same test found that a pool which has lost etcd and every helper's folder now waits, where it used to start its runs from their snapshots. That is meant: it cannot tell lost disks from late helpers. The manual gives the way out.
