# One user's opens fill etcd

**Found by** the tester of the operator's tools. A token with a quota of 1 MB opens runs whose declarations take 380 KB each, and sends nothing. etcd raises its alarm for space, and no helper can then join or drain.

**Cause.** etcd gets each open run's declaration, but for long attributes, and nothing bounds a user's open runs.

**Fix.** Every helper sees each write of a run's entry, so it adds up each user's (`helper/core/run_admission.cpp`). A run enters the pool only while its owner's entries take under 16 MB, and
under 128 MB were written for them in 20 minutes. The second bound is for etcd's history, which short runs fill without many being open. Otherwise the open waits, and says why.
[A quota](opens-pass-the-quota.md) stops such opens sooner, so the script that showed this now ends at a refused open.

Leaving declarations out of etcd would make each helper read them from the store, and sends must go on without that.

**Test.** `test_one_user_s_declarations_take_only_a_share_of_etcd` in `tests/usage/test_quota_edges.py`.

**Cost.** A new limit, of about 42 runs of the largest declaration for each user. Opens that are under way at that moment pass it. It assumes etcd's default size of 2 GiB.
