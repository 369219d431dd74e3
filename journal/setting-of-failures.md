# A pool is set to bear one failure or two

**Problem.** With a thousand helpers, a second failure during a repair is no longer rare. It destroyed blocks, and two lost members stopped a ledger.
Epochs already had 2f + 1 names, but a search for `kQuorum` found the number 2 in the merge of votes, `finish`, roll calls, remarks and the stop of a pool.
This entry is about the setting, the ledger and `status`.

## Where the setting lives

| Option | Verdict |
|---|---|
| Each helper's options or pool file | Helpers could disagree, and a change would need restarts |
| The store | It could not be changed, or read by a joiner, while the store is down |
| etcd alone | A lost etcd would silently put the pool back to one |
| etcd, restored by helpers from their folders and the pool file | Chosen. The pair of a count of changes and the value is ordered, and the greater holds |

At first a helper remembered only a setting that differed from its pool file's. A test that put an old pool file back and deleted etcd then got a pool that bore one.

A plain count started again once etcd and all folders were lost, and the pool file had none. So an old folder or a backup of etcd brought an earlier setting back. The count now rises at least to the time of day, and the pool file has it too. The test is `test_old_folders_or_an_old_etcd_do_not_undo_a_change`.

## The size of a ledger

An epoch keeps its own f, and its successor takes the pool's. So a change is an ordinary handover, judged by the old quorum, with no joint phase.

When only three helpers of five are left, a ledger could shrink to three names and so outlast a third failure. It keeps five: a vote would otherwise be on two disks, and a block needs three helpers anyway.

| One fault was also assumed by | Now |
|---|---|
| The merge, which took two synced votes for chosen, and let them outweigh a run's end | The epoch's quorum |
| The publisher, which stopped waiting soon after one other member's answer | It waits for a quorum |
| A driver that left a vacancy, which deferred for 1 s if the pool had more helpers than names | Only if more than f are silent |
| Calls, hedged to one helper at a time. The third could leave after 1.5 s | f more at once |
| The turns of those who open a run, and the two sources of etcd's changes | Divided by f; f + 1 |

With each of the ten pairs of five helpers paused, on a loaded machine, `open` took 0.37 to 1.09 s, the first block at most 0.16 s, and `finish` at most 0.69 s.

## Too few domains

Refusing work below five *active* domains would stop a pool of five at its first failure. So new jobs are refused by the domains of the helpers that are *listed*, failed ones included.

## What the pool bears now

It is the least of what the helpers, the ledgers and the holders can spare. The first version believed the holders. An independent test paused one, raised the setting, and was told within 2 s that the change was complete,
since its partners had not missed it yet. Two more losses then destroyed a block. An active helper that does not answer now counts against every block, and the change waits while two are silent.

With every holder of a block away, nobody spoke for it, and `status` said that the pool bore all that it was set to. Counting silent helpers would say 0 for ever of a pool that had lost two, days apart, and repaired everything.
The holders in a vote are not enough either, since blocks move to heirs and to the store with no new vote. So ledger members look for each block whose first holder has gone: on every helper, and then in the step's packs.
They do so only when asked for a report, after a change, and once two lives have been lost, so one dead helper in a burst costs nothing. The cost in a large pool with more losses is not measured.

## Models

`FAILURES=2` and changes of size between epochs gave no counterexample within the bounds of `quick.cases`. The new `forgetting.pml` gave one, because it lacked the rule that an unheard member keeps what it has accepted. The code has that rule.
With five members and votes, that model did not finish in 3 GB (46 million states), so it is searched there with an empty ledger.

One corner was left open, found by reading. With a majority forgotten, a driver adopts a survivor's accepted successor under its ordinary number. The forgotten may have decided another with that number, of which the store never heard.
No rule that reads only those two closes it. The survivor and the store are the same if its successor was the one that was decided, and has saved blocks since. Adopting it forks the ledger in the one history, and passing it over forks it in the other. [Asking every helper](members-are-never-reused.md#a-forgotten-majority) does.

## Checks

With the setting left at 1, ten of the first eleven cases of `test_two_failures.py` fail. Of 71 older fault tests, run once on pools with two more domains and the setting at 2, 65 passed.
The other six count on three members or two copies.

Of the soak's eight seeds with two faults at a time, seven passed. In seed 5 two blocks took 2.3 s, with one helper cut off, one killed and one draining. Four soaks, a linter and spin then shared four cores, and the test took twice its usual time.
In 42 rounds of those same faults with less beside them, the worst wait was 0.51 s. That points to want of CPU, and does not prove it.
