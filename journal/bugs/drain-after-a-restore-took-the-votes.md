# A drain after a restore of etcd took a run's only votes

**Found** by an independent test of the operator's tools. etcd was restored from a backup that named a ledger's former members. The true members were told to drain within seconds of their start, as `up` does to a pool that follows its load. They exited with 0, and their folders were deleted.

**Cause.** A drainer looked for its ledgers in etcd alone.

**Fix.** It also looks at its disk. Any copy that etcd does not account for keeps it, until etcd names the copy or a later generation is shown. [lost-etcd-lost-votes.md](lost-etcd-lost-votes.md) has the mechanism.

**Tests.** `test_helpers_that_drain_at_once_pass_their_votes_on` in `tests/cli/test_lost_etcd.py`, and `simulate --restores`.

**Wrong guess.** A copy that its holder had not seen win was first thought harmless, and let the drain end. The simulation found a swap that won just before every helper was killed.

**Cost.** A restarted helper whose disk has such a copy needs the store to drain.
