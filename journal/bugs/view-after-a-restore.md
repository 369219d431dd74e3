# A running rank kept its old view after a restore of etcd

**Found** by an independent test of the operator's tools. One helper of the view had kept its address, so the rank never gave the view up, and was BUSY for ever.

**Cause.** A view's version is a revision of etcd, and those had gone back.

**Fix.** A view says which life of each helper it means. One that comes from a later life of a helper in the present view is taken, whatever its version. A lower version in an answer makes an uplink fetch the view, at most every 5 s. Taking any other version was rejected: one helper that is cut off from etcd would keep handing out a stale view.

**Test.** `test_a_running_rank_takes_the_view_of_the_restored_pool` in `tests/cli/test_lost_etcd.py`.

**Cost.** Up to five bytes for each helper in a view.
