# `status`, `seeds` and `autoscale` believed a helper that had lost etcd

**Found** while mending [the same fault in ranks](frozen-view-trapped-ranks.md). `seeds` wrote the addresses of helpers that had drained, and `autoscale` counted them.

**Cause.** A helper answered from its copy of etcd, and nothing said how old that was.

**Fix.** Before it answers, a helper reads etcd's revision and waits until its copy has reached it. If it cannot, the answer carries a doubt. The tools then ask the seeds and a sample of the helpers side by side.
If all doubt, `status` and the dashboard show the newest view and say so, `seeds` and `forget` refuse, and `autoscale` waits.

**Tests.** `tests/faults/test_frozen_view.py`, whose three tests of the tools fail without the fix, and two in `admin_client_test.cpp`.

**Cost.** One read of etcd for each look, and a write if the newest revision is of a key that helpers do not watch. The first look of an outage takes up to 3 s longer.

**Rejected.** The age of the last lease renewal: a drain takes less time than a lease, and a helper that has just been resumed renews before it has caught up. The highest view among several helpers: it proves nothing when only one answers.

**Found in the fix,** by an independent test. `forget` asked only the seeds, and failed if those had lost etcd. It now finds a helper as `status` does: `test_forget_turns_to_a_helper_that_is_no_seed`.
