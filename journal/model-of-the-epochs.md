# One model of the epochs

## The problem

The ledger had three models. `ledger` looked inside a handover and took etcd for its judge, `restore` counted a ledger's members as one, and `leaving` made a handover one step.
Nothing modelled claims. The losses that were left lay between them. The epochs were to replace that design, and had had two reviews and no check.

## Choices

**etcd is not in the model.** It is only a hint, so a driver or proposer may start from any epoch that was ever decided. That covers every outage, loss and restore at no cost
in states. What is left of etcd is that it may stop listing a helper.

**Progress is a condition on every state.** `not_stuck` asks whether a driver could get from the links that are written down to the newest epoch and seal it, if the faults ended now with etcd empty.
A planted bug that drops a copy too early breaks it in under 20 states, long before it could fork anything.

**Telling is part of leaving.** At first a member's hearing of a decision was a step of its own, and so was the start of a drain. Two drains and a restart then passed 20 million states
unfinished. A tombstone only ever turns a driver away, so nothing is lost by making it as late as possible: at the drain or the discard that needs it. The same bounds then took 146,000.

## Counterexamples to the design

Members are a, b and c, and one disk may be bad. The first three were found by hand while writing the model, and spin confirms each as a dropped rule. Spin found the others.

| What happens | Mend | Switch |
|---|---|---|
| Driver 1 seals a. Driver 2 decides on a and b. b returns with an old disk, and driver 1 decides on b and c | Accepts must suffice just as promises must: a quorum of intact members, or all | `ACCEPTS_MUST_SUFFICE` |
| a drops its copy of a dead epoch, and an install comes again. With c, who never heard, it is an intact quorum | An incarnation refuses an epoch that it has dropped | `NO_INSTALL_AFTER_DROP` |
| The votes are installed on only a quorum. The third target holds nothing, so it drains and goes, and one restart then stops the ledger | Install on all, or leave the name vacant | `INSTALL_ON_ALL` |
| etcd loses c's entry, so a and b drop their tombstones without telling c. They restart, and their journals bring back the install and not the accept. One intact and two restarted members skip the store | The restarted members must list the intact one, and a helper that finds itself unlisted distrusts its copies | `WITNESS_IS_LISTED`, `UNLISTED_DISTRUSTS` |
| The same, but c answers a seal just before it notices, and a and b answer after it has joined again | Distrust voids its promises | `DISTRUST_ENDS_PROMISES` |
| a is forgotten and alive. Driver 2 seals a and b, and b restarts. Driver 1 decides on b and c. Driver 2's accept goes to a, and to c, whom it never heard | A member that the driver has not heard keeps what it has accepted | `UNHEARD_KEEP_ACCEPTS` |

The last one came from the code and not from the design: it sent accepts to members that had not promised, which plain Paxos allows. The model had held until it was made to do the same.

## A wrong guess

The design had promises synced, since "unsynced promises allow two successors after restarts". The planted bug for that rule held, also with two restarts and a bad disk.
An accept is addressed to the incarnation that promised, so a promise need not outlive it. That saves each handover a sync.

## What was left

A ledger of two forks if a drainer's folder is deleted before the store has the link, its id is used again, and the other member returns with an old disk. The model counts that deletion as a bad disk.
The two then answer just as they would if one had lost its disk and the other had only restarted, and that ledger must go on. Only a drainer that waits for the store could prevent it, and drains are promised while the store is down.
With three members it holds without that. Both that fork and the one after a forgotten majority [have since been ended](members-are-never-reused.md).
