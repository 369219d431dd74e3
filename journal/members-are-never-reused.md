# Members are never reused, and a ledger always has a judge

**Problem.** A ledger could fork in two ways, and waited for the operator in three. All five came from what a driver may conclude about a member that does not answer, or answers that it knows nothing.

## A member is a folder, not an id

An empty folder under a drained member's id passed for that member with a wiped disk. With one old disk beside it, that [brought an old epoch back](drain-beside-a-dead-member.md). Drainers with `--id` therefore waited for their fellows, and in a ledger of two even that did not help.

Each folder now draws a number, which epochs record. Only a folder with that number may answer that it is wiped. A folder that has the copy answers whatever its number, so a damaged `member` file costs nothing.

| Option | Verdict |
|---|---|
| Make the id itself random, and `--id` a second field | Changes etcd's keys, `status`, `forget` and every script, for a rule that one answer needs |
| Have drainers wait for the store | Drains are promised while it is down |
| Trust etcd's entry to show that the old folder did not drain | A restored etcd shows the same |
| **A number beside the id** | One comparison, in `on_seal` |

A folder of an earlier release has the number 0 until it drains, as the members of its epochs have. No new folder draws 0, so no migration is needed.

**Cost.** If every member restarts and one has a new folder, the ledger waits for `forget`. It always did with drawn ids, and the proof above shows that something must give.
A local pool does not pay that. It keeps a hard link to each number outside the folder, and gives it to an emptied one. A drain overwrites the number in place, so the link changes with it. Having `up` call `forget` was the other option. It races with the runs becoming known on an empty etcd, and cannot tell a lost folder from one that was drained and deleted by hand.

## A forgotten majority

The forgotten may have chosen a successor Y, which saves blocks on other helpers while the store is down. A driver then forced another, or adopted a survivor's nominee, and Y's blocks were lost.

1. The driver asks every listed helper, and waits for the silent. One that knows of Y says so.
2. A helper that does not know distrusts its undecided copies. So Y, if news of it comes later, never votes, and its handover needs the store.
3. The forced link competes for the key of Y's link, and such a handover writes that link first. One of the two wins.
4. The driver also asks the forgotten members, and waits while one answers with an intact copy.

Dropping the undecided copies would be simpler than 2 and 3. But the members may come back after all, and adopt a nominee whose copies are gone. `forgetting.pml` breaks without any of the first three rules.

### What has no fix

Forgetting a majority that lives, or whose successors live, where no listed helper can reach or name them. That takes a wrong `forget`, or the loss of etcd's data with folders that have not been started since.

| | First history | Second history |
|---|---|---|
| The members | Are destroyed | Hand over to D, E and F with the store down, and drain. Or they are cut off from all but some ranks |
| Blocks | No more are saved | One is, as promised while etcd or the store is down |
| etcd | Is restored from before D, E and F joined | The same, and those three are silent |
| The operator | Forgets the members | The same |

The store, etcd and every helper that runs are the same in both. In the first, `forget` must let the run go on, since nothing else ever can. So it goes on in the second, and takes other values for that block.
The default is safe: without `forget` the ledger waits for ever, and no program of ours calls it. A step is still published only once.
A second reading looked for a trace of D, E and F. The store was down, etcd has gone back, and only the ranks saw them, which may have ended. No hook or example calls `forget` either.

## A ledger with only a quorum

Each member has every chosen vote, so one intact member is enough for the votes. It is not enough to choose a successor, and the store does that. The seal that passes judgment on is an ordinary one with a round of 2^62, so it needs no message or state of its own.

An old disk forgets that seal, so members of such an epoch judge only while all are intact. **That is the cost:** if one of two members restarts while the store is down, the ledger now waits for the store. A death is the commoner fault, and used to take `forget`. A driver passes judgment on only after the store has answered it.

## A member that drains unaware

With numbers, the [mark in the store](bugs/unaware-member-drains.md) is safe: a drainer gives up its number before it writes one. Only a helper that has restarted does so, and it waits at most 0.5 s for the store. For a store that is down, it still asks other helpers for the ledgers that name it.

## Checks

`epochs.pml` has seven new or changed switches, and `forgetting.pml` three. Each gives a counterexample. Three older ones had theirs in a ledger of two, whose rules are now stricter, and needed larger bounds. `tests/cli/test_lost_members.py` has each case with real processes.

`forgetting.pml` once asserted that no successor is forced while a survivor has accepted one that the members chose. Only a driver that adopts the survivor's nominee can keep that, since it cannot tell a chosen one from one that lost.
That is wrong: the forgotten may have chosen another, and the adopted one gets the same number. The model had too few drivers to show it. With a third, `DROP=LOST_QUORUM_IGNORES_NOMINEE` forks the ledger. So the model asserts instead that a successor which is passed over never saves a block.
What is given up with it is a vote that only the forgotten majority and the undecided copies of that successor had.

In `epochs_world.pml` a drainer comes back with a new number, and so as no member. A bad disk can bring the old number back, with its copy or without, and the model searches both.
