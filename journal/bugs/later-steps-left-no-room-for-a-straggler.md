# Later steps left no room for a straggler

**Found** while mending [full stores](../running-out-of-space.md). Later steps filled the store while the oldest waited for a block. Nothing was published, so nothing could be deleted, and the store had to be enlarged.

**Cause.** The later packs are the only copies, and a store cannot be asked to keep room.

**Fix.** It can be given filler. Before a holder writes a pack, it asks the ledger whether an older step lacks blocks. If so, it sees to it that this step's folder has random bytes for one and a half times what the step has yet to store: what a later step has in the store, less what this one has, and at least the pack at hand. The assembler removes them when an attempt fails, and the publication does otherwise.
Staging fills up behind a full store, so the straggler's blocks may also use the room that is kept for repairs.

**Test.** `test_a_store_keeps_room_for_a_step_that_waits_for_a_straggler`, with nothing published and with all deleted. Both fail without the fix.

**Cost.** Three small calls for each pack that no assembler awaits. Where a reserve is due, the filler and four listings for each pack. So that ranks which are merely apart do not double the store's load, a reserve is made only for a pack two steps ahead of a step that is the run's first, or has had no block for a second. After a failed write, any step ahead will do.
A step that is never completed keeps its filler until the run is deleted.

**What failed.** At first the size was the mean record of the pack at hand, times the blocks to come. Two independent tests gave a run one large block and 256 tiny ones. A step of 16 MiB then got 1,952 MiB of filler, which stopped every run.
Sizes are now measured in the store, so the filler is about a step's size (`test_a_reserve_is_about_one_step_though_blocks_differ_in_size`).

**Where it ends.** A step that is far larger than the later ones may not fit, and so may one whose store fills within that second while its published steps are deleted as fast. `test_a_store_keeps_room_for_a_late_step_that_is_far_larger_than_the_others` is expected to fail.
The only true bound for blocks that have not come is their raw size. That can be hundreds of times what they store, and with `holes` the declaration gives none, so such a reserve would itself fill stores that the run fits in.

**Rejected.** One reserve for a run or a store, which nothing would clear away after a crash. Taking later packs back into staging, which is full by then.

## Most ranks were late in every step

**Found** by an independent test of full stores. With 48 of 64 blocks late, step 0 lacked 6 MiB and had a reserve of 2.8. When its blocks came it could not be stored, and there was nothing to delete.

**Cause.** `bytes_to_come` took a later step's packs for a whole step, though they lack the same blocks. This came with measuring sizes in the store.

**Fix.** The ledger's member also tells how many blocks the fullest of the next steps has. The measured size is divided by the share of a step that so many blocks are. It does not tell which blocks, so the absent ones are taken for the smallest, and the result is at most the step's raw size. Tiny blocks that are late thus add little.

**What failed.** A review showed that if the ranks that are ahead hold the blocks that compress worst, the reserve reached the step's raw size. A limit that grew with the steps behind the gap only put that off. The factor is now at most 8, so filler is at most twelve times what a later step has stored.
Sizing the absent blocks by the pack at hand raised the smallest reserve of 48 tries to 10.6 MiB. It was dropped, since one noisy record would stand for all, and one of those tries still failed.

**Test.** `tests/hold/reserve_test.cpp` has the sizes. `test_a_store_keeps_room_for_a_step_of_which_most_ranks_are_late` failed every time without the fix, and about one time in 20 with it on a loaded machine, so it is still marked as expected to fail.

**Where it ends.** A holder that is ahead of the others sees only its own packs, and reserves too little: 7.6 MiB for 8 in that test, whose store holds two steps. A step also failed to fit after a reserve of 11.4 MiB, perhaps since both holders wrote its blocks. And the late blocks may be much larger than those that came, or over seven eighths of the step.
