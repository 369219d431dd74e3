# BUSY for a block that another process has saved

**Found** by comparing the manual's pages. One said that BUSY means that the block is not saved, and another that a different process may have saved it.

**The second was right, and at first no fix seemed possible.** Take a new process that sends a block while no helper answers. In one history an earlier process has saved that block, and in another none has. The new process sees the same in both,
so it answers the same. If BUSY had to mean that nobody has saved the block, it would have to answer IN_DOUBT in both. Every first send in an outage would then be neither acknowledged nor refused.
Asking the ledger before each BUSY fails in the same outage, and adds work to a pool that is refusing it.

**So BUSY speaks for one connection:** none of its sends has saved the block, or will. A retry is safe. It is SAVED if the values are those that were saved before, and a conflict if not. The manual and the header now say so.

**Test.** `test_busy_does_not_unsay_what_another_connection_has_saved`.

## A pool that answers

That argument does not hold for a pool that is only full. A rank now takes the count of published steps from the answer that it gets as it joins the run, or while it is blocked. A block of such a step is compared with the published one, and needs no room.
The test is `test_a_restart_at_the_quota_is_not_told_that_a_published_block_is_busy`.

## A process that has opened the run

The first argument takes a process that has heard nothing. But it has opened the run, and so has heard from the ledger. That answer now has the set of blocks with a vote in any member of a quorum, at about a bit each, and `open` waits for it.
A ledger that has lost its quorum gives none. To fail `open` then was tried, and kept jobs from buffering through a repair. So a named run is opened after 3 s all the same, and until the answer comes any block may have a vote.
Such a block is never BUSY. It is sent as any other, since that repairs lost copies. If it finds no room, the rank reads its vote and has a copy looked for, and answers SAVED or a conflict.
Failing that it is IN_DOUBT, as is the ending of a whole step, whose parts may be lost. Other blocks are still BUSY.
A finished run has no ledger to ask, and a tester got BUSY for its published blocks from a silent pool. No block of such a run is BUSY now (`test_a_block_of_a_finished_run_is_not_busy_at_the_quota`).

`open` takes no further message. The set is empty as a job starts, and has at most the 524,288 blocks that may be open. `test_a_saved_block_of_an_unpublished_step_is_not_busy_at_the_quota` shows it.

## What has no fix

A rival that saves the block after this process has opened the run. Let the pool fall silent, and the process send. In one history the rival has saved the block just before the silence, and in another there is no rival. The process has had the same messages in both:
to tell it of each save first would make a rival's SAVED wait for a process that may be paused. So it answers the same, within 2 s. IN_DOUBT in both would leave every send in an outage neither acknowledged nor refused.

BUSY is safe there. A retry is SAVED if its values are the rival's, and a conflict if not. `test_a_block_that_a_rival_has_saved_since_is_not_busy_at_the_quota` is expected to fail.

Two ways round were weighed against this argument. IN_DOUBT only where the roster shows another writer fails, since the rival may open the run after this process last heard of the roster.
A lease on each block, which a rival must wait out, makes the rival's SAVED wait for a paused process, or rests on clocks.

**Tried against the limit,** by a second reader, on paper. A rank could read the block's vote before each BUSY. That would mend a pool that is only full, at a request for each refusal, but gets no answer from a silent one, which the test has. The store does not have the block yet, and the rival may be on another machine. The limit stands.
