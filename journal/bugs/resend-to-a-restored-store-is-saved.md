# A step that a restored store lacks was answered SAVED

**Found** by reading. A backup took the store's place under running helpers, and `tidepool take-over` was run. A step that had been published after the backup was sent again to the same run. It was answered SAVED, and the store still lacked it. That was seen with declared blocks and with whole steps.

**Cause.** The run's ledger still counts the step as published. `recall_digests` compares a resend with the digests that the members remember, and does not ask the store, so that resends are answered while the store is down.

## The fix

The take-over is the act that gives those steps up, so the memory ends there.

1. `take-over` tells every helper that etcd lists, or every running helper of a local pool whose etcd is down. Each empties its memory before it answers. The command fails, and names the helper, unless each has answered or has a closed port.
2. News of a lost step may still be on its way: from its assembler, from a read of the former store, or with a handover. So from then on a helper remembers a step only once it has itself seen it in the store. That look is made when the news comes, and no resend waits for it.
3. A resend that no member remembers is compared with the store, as before. If that lacks the step and has the file of a take-over, the answer is a conflict that names `tidepool restore`. If the backup is from before the run's last opening, or lacks the run, the rank may be told instead that the run has been removed.
4. A helper that the command did not reach finds the take-over in the store when it next raises its count, and does the same.

**Cost.** A pool that has had no take-over makes no further request. After one, each member makes one more for each step, until it restarts. A resend to a step from before the take-over needs the store once.

| Option | Why not |
|---|---|
| Only item 4 | A helper answers as before for up to 10 s after the command has returned |
| Each answer from memory first looks in the store | That look must give up in a slow store, where the wrong answer would then stay |
| Only emptying the memory. Built first | The missing manifest counted as a folder that is away, so the resend was never answered. Late news would also have filled the memory again |
| No memory at all for the runs that were open | In a slow store their resends would never be answered |

## What has no fix

**The claim.** Once `take-over` has succeeded, no helper that etcd lists answers SAVED for a step that the store lacks. Each one that ran then has emptied its memory, and takes nothing in without a later look at the store.
One that starts later has an empty memory. It gets digests from publications and reads, which are then of the new store, and from members, which have only those that they have seen there. Late news goes only to members of an earlier epoch. One of those that restarts just then would take it in, but empties its memory again at its first count. The helpers that `forget` has given up are taken for dead, as everywhere.

**Before that** a resend can be answered SAVED. Let a backup S replace the store R, and let the resend come while S does not answer. Every helper then sees just what it would see in an outage of R, in which [P4](../../docs/promises.md) has it answer a recent resend. So it answers SAVED.
The same holds for a helper that is cut off from both the operator and the store while `take-over` runs, which is why the command then fails.

A look at each resend could refuse some of these, where S answers in time. It would not end the case, and every resend would wait for the store. Nor is the answer false yet: the step is in R, which the pool counts as only away, and it goes on if R is put back.
The step is lost by giving R up, together with every other that was answered SAVED since the backup. So the manual has them sent again after the take-over has succeeded.

**Tried against that,** by a second reader. The limit stands.

| Tried | Why it fails |
|---|---|
| A helper empties its memory once it finds that the store is an older copy | That ends only the cases in which S answers, and only at the next count |
| Answer IN_DOUBT whenever the store is silent | P4 allows that only for a step that the ledger no longer remembers, and the helper cannot tell S from an outage of R |
| Publish the step again from the resend | One rank's resend is not the whole step, and R may come back with the first result |

## Still open

The claim was first made for every resend after `take-over`. The second reader refuted that on real pools, with a folder and with a bucket.

| Case | What happened | State |
|---|---|---|
| The run is closed after the take-over, or its members restart after their next count | No member had heard of the take-over, so the resend never got a verdict | Fixed: the helper that reads the store looks there for a take-over |
| The rank gets no verdict, and had itself been told SAVED for that block | `History::without_verdict` repeats SAVED, unless the rank has since heard that the step is published. Seen with a run that was closed before the backup was put back, and with all seeds drained. The test pauses the pool | Open. Another connection gets IN_DOUBT, or hears that the run was removed |
| etcd has lost its data, or gone back, and does not list a helper that still runs | `take-over` succeeds without telling it. It answers SAVED until it notices either change: for a moment, or once it wakes from a pause | Open |

Both open cases can be fixed. A rank could answer IN_DOUBT, but the same rule answers its resends while the pool is silent, so that needs the fault tests' checker too. `take-over` could ask the seeds for the helpers that they know, or wait for each folder that has a count in the store.

The fix has a cost. In a store that has ever been taken over, a step that is only away gets the conflict too, if no member remembers it. Nothing is lost by that.

These gave the conflict, as they should: a dead member, a paused one after `forget`, a restart of all helpers just before or after the command, a backup that was 12 s old, and a swap under a stream of steps. A half-built step whose packs were only in the former store was published from its resend.

## Tests

`tests/cli/test_resends_after_a_take_over.py` has the real cases, and `AfterATakeOver.*` the late news. `test_a_step_that_a_restored_store_lacks_is_refused_before_the_take_over` is expected to fail.
