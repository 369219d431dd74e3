# A killed pool of 598ee29 lost its votes if it was upgraded on an empty or restored etcd

**Found** by two independent tests of the operator's tools, and one of the core. Each later one broke the fix before it.

**Cause.** That release wrote neither members nor a generation with its votes, so they could not be put back into etcd, and were dropped. The first fix recorded the first configuration that
found two members, and dropped all others. But a restart brings back copies that were dropped, and the store cannot rule those out: a rival that lost a resume has no successor record, and nor has a ledger that moved while the store was away.
A backup could name such a stale one too. And a job that opened the run first began with the snapshot.

**Fix.** No copy is chosen. A record or a backup only brings about the first handover, which reads the old copies of every helper that answers (`old_merge.cpp`) and merges them (`old_rules.cpp`):

- Each copy has the etcd revision on which its handover was based. The highest is the latest, and rivals have the same.
- A vote with a proposer's ballot proves that its configuration won. So among rivals that one counts first.
- Lower revisions count only if etcd names the configuration, or the latest may be an install that was cut short and shares a vote with them. They may be remains of a removed run of the same name.
- The store, and no copy, says how many steps are published.
- Revisions of two etcds cannot be compared, so a copy from before an earlier loss of etcd may have the highest. The order of entries in one helper's journal outranks revisions, and a copy whose successor the store names is left out.
- If two copies differ, and neither a disk nor a process that both know puts them in order, the run waits. `status` names their helpers, and the operator ends and forgets those with the earlier votes.

A backup's entry does not say which run of its name it is about. So its members count no more than others if a later copy is shown to follow theirs, or they have none. An entry of that release never matches a run that this one declared.
A ledger that is recovered from old copies leaps ahead in generations, so that an old backup does not outrank it later.

An empty etcd does not say which helpers exist, so that handover cannot know that it has heard all. It notes the lowest revision that counted in the store. A helper with a copy from there on commits each vote
again as a proposer, and drops the copy only then.

A run whose newest snapshot the release claimed, with no record since, is neither opened nor closed until two helpers with one configuration are back. The store cannot tell it from a run that never got members, so `adopt` is the way out.

**Tests.** `tests/cli/test_killed_release.py`, on folders and a backup that 598ee29 left, and `tests/ledger/old_rules_test.cpp`.

**Cost.** Giving a new run its first members reads its declaration once more. The first handover after an upgrade needs one small write to the store.

**Wrong guesses.** Merging all copies by ballot fails: an installed vote has the highest ballot, so a loser's would beat what the winner chose. "The store has some record" does not show that this release has had the ledger, since
the stale members that a backup names write one. Letting any higher revision outrank the members that etcd names would let a copy from an earlier etcd replace saved blocks in an ordinary upgrade.

**Limits.** If all three members of a stale copy start before any helper with a newer one, the run goes on. A job that sends other values for a block before those helpers start gets SAVED, and they log an error. If the run is closed by then, their votes are dropped.
Nothing in the store or on those three disks names the later members, so only a wait for helpers that may not exist would avoid it. `test_a_block_is_not_saved_anew_before_its_members_have_started` is expected to fail.

The wait for the operator also comes where the highest revision would have been right: a helper has a dropped copy of a removed run, and shares no disk or process with the members of its namesake.
An independent test of the core showed that in a pool that had grown, on an empty etcd. It looks the same as a copy from an earlier etcd, and a wait was preferred to a loss.
