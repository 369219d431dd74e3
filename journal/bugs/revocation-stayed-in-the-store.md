# A token that was revoked in a cut worked for good

**Found by** the tester of the operator's tools.

**How it showed.** `revoke` reached no helper, exited with 0, and said that they would hear through etcd. 40 s after the cut had ended, the old token wrote one run and deleted another. Release 0.3.0 has it too.

**Cause.** The command then writes only to the store, and a helper read that only as it started.

**Fix.** Helpers look in the store again at random times, and pass on what they find through etcd. Having the command write to etcd would not help an operator who is cut off from that too, nor a helper that is.

**Cost.** One listing in about 5 s for a pool of up to 30 helpers, and one in 130 s for each helper of a larger one.

**Test.** `test_a_pool_that_the_operator_cannot_reach_finds_it_in_the_store`.

**The longest wait was a second over the stated limit,** and so over that test's 30 s, in one draw of a hundred. That was found by reading, after a run had taken 28 s. A wait is now at most 85% of the limit, and a second.
