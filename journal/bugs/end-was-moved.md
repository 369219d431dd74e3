# A confirmed end could be moved, and a send that raced with it was left in doubt

**Found** by an independent test of the clients. After one writer's `finish(1)` had succeeded, another's `finish(3)` succeeded too, and a block of step 2 was saved. And 7 of 128 sends that raced with `finish` of an earlier step were IN_DOUBT with no fault.
Reading the code showed two more cases. A handover that read one member with the end and one with the vote that had lost to it dropped a confirmed end. And a member whose end had lost went on refusing votes, so that the run bore no further fault.

**Cause.** Each member synced whatever end it was given, and a later one replaced it. So an end on a disk did not say whether it had won, and nobody could tell a sender that its commit had lost for good.

**Fix.** The end is chosen in two rounds (`src/ledger/ending.hpp`).

1. A member with no later vote takes the first *proposal* that it gets, in memory, and then takes no vote past it. If two do, no later block and no other end can get a quorum.
2. Only then is the end synced. `finish` succeeds once two members have it. Any one copy of it is proof of the first round, so a handover keeps it and drops the votes past it. A commit that two such members refuse gets `Closed`.

A member whose proposal is still open after 0.3 s completes it, in case its helper has died. If it has lost, or the members that answer are split, the member seals itself. The handover that follows drops all proposals, and the writers ask again.
A restart seals a member too, which is why proposals need no sync. A snapshot of 598ee29 may have saved blocks past its end: they stay, and the end goes.

**What lost.** Making the first end write-once and no more: with one member silent, a handover could not tell whether the end or the vote had won. Making every `finish` a handover, which needs etcd and holds up the slower ranks. Ballots for proposals, so that they could be taken back: far more rules, for writers that disagree.

**Test.** `tests/writer/test_racing_ends.py` races `finish` with a send and with another `finish`, also while the pool is resized. All five tests fail without the fix. `tests/ledger/ending_test.cpp` races blocks, ends and handovers over a lossy network, and `end_desk_test.cpp` leaves proposals half done.

**Cost.** A run's first `finish` takes two more round trips to the members, and later ones take one less. A race that splits the members costs one handover. A program that named a later end after an earlier one now gets `Closed`.
