# An etcd outage that began in a handover blocked the run

**Found** by an independent test of the ledger, which killed etcd between a handover's intent and its swap. Every send was BUSY until etcd was back.

**Cause.** A seal is for good, and only etcd could choose the successor. The intent proved only that etcd had been up a moment before.

**Fix.** The old members can choose it too. The choice is one round of Paxos with two kinds of accepting quorum: etcd alone, or two old members. A driver prepares at both, with messages that it sent anyway.
The revision of its intent is its ballot, or *turn*, and the swap now requires that intent to be the last. Its seal carries the turn to the members, and their answers carry any nominee back.
If etcd fails or takes 0.3 s, the driver has the new members pledge to keep their copies, and the old ones sync the nomination. Proposers, publishers and roll calls follow by hearsay, and etcd follows when it is back.

**What lost.**

| Option | Why |
|---|---|
| Unsealing the old members | A swap that has failed may have won, and then two ledgers vote |
| The store as a second judge | The same |
| Always choosing among the old members | One more sync in every handover, on the disks that it may be fleeing |
| Naming the successor in etcd before the seal | One more watched write in every handover, and a driver that takes over must read both ledgers |

**Test.** `test_sends_go_on_if_etcd_fails_in_a_handover`, which fails without the fix. `simulate --etcd-outage` cuts etcd at a random point, with rival drivers, and restarts helpers before it returns:
in 3,000 seeds the members chose 1,199 successors, and the longest stall was 0.58 s. The `ledger` model has the five new rules.

**A wrong guess.** At first a drainer that had seen its mark refused to pledge, and the driver was to learn from its own copy of etcd that its swap could not win. In seed 12292 that copy was too old. Now a drainer stays until the handover of each copy that it has is decided.

**Cost.** A sealed member that drives now writes an intent too. A later intent undoes an earlier driver's swap, so a driver keeps what it has installed, and offers it again without a second copy.
A run still waits for etcd if a second fault meets the outage, such as the death of the driver.
