# A step that a restored store lacks was answered SAVED

**Found** by reading. A backup took the store's place under running helpers, and `tidepool take-over` was run. A step that had been published after the backup was sent again to the same run. It was answered SAVED, and the store still lacked it. That was seen with declared blocks and with whole steps.

**Cause.** The run's ledger still counts the step as published. `recall_digests` compares a resend with the digests that the members remember, and does not ask the store, so that resends are answered while the store is down.

## The fix

The take-over is the act that gives those steps up, so the memory ends there.

1. `take-over` tells every helper that etcd lists, or every running helper of a local pool whose etcd is down. Each empties its memory before it answers. The command fails, and names the helper, unless each has answered or has a closed port.
2. News of a lost step may still be on its way: from its assembler, from a read of the former store, or with a handover. So from then on a helper remembers a step only once it has itself seen it in the store. That look is made when the news comes, and no resend waits for it.
3. A resend that no member remembers is compared with the store, as before. If that lacks the step and a member has heard of a take-over, the answer is a conflict that names `tidepool restore`. If the backup is from before the run's last opening, or lacks the run, the rank may be told instead that the run has been removed.
4. A helper that the command did not reach finds the take-over in the store when it next raises its count, and does the same.

**Cost.** A pool that has had no take-over makes no further request. After one, each member makes one more for each step, until it restarts. A resend to a step from before the take-over needs the store once.

| Option | Why not |
|---|---|
| Only item 4 | A helper answers as before for up to 10 s after the command has returned |
| Each answer from memory first looks in the store | That look must give up in a slow store, where the wrong answer would then stay |
| Only emptying the memory. Built first | The missing manifest counted as a folder that is away, so the resend was never answered. Late news would also have filled the memory again |
| No memory at all for the runs that were open | In a slow store their resends would never be answered |

## What has no fix

**The claim.** No resend that begins after `take-over` has succeeded is answered SAVED for a step that the store lacks. Each helper that ran then has emptied its memory, and takes nothing in without a later look at the store.
One that starts later has an empty memory. It gets digests from publications and reads, which are then of the new store, and from members, which have only those that they have seen there. Late news goes only to members of an earlier epoch. One of those that restarts just then would take it in, but empties its memory again at its first count. The helpers that `forget` has given up are taken for dead, as everywhere.

**Before that** a resend can be answered SAVED. Let a backup S replace the store R, and let the resend come while S does not answer. Every helper then sees just what it would see in an outage of R, in which [P4](../../docs/promises.md) has it answer a recent resend. So it answers SAVED.
The same holds for a helper that is cut off from both the operator and the store while `take-over` runs, which is why the command then fails.

A look at each resend could refuse some of these, where S answers in time. It would not end the case, and every resend would wait for the store. Nor is the answer false yet: the step is in R, which the pool counts as only away, and it goes on if R is put back.
The step is lost by giving R up, together with every other that was answered SAVED since the backup. So the manual has them sent again after the take-over has succeeded.

## Tests

`tests/cli/test_resends_after_a_take_over.py` has the real cases, and `AfterATakeOver.*` the late news. `test_a_step_that_a_restored_store_lacks_is_refused_before_the_take_over` is expected to fail.
