# Ballast for a full store

**Problem.** Eight known issues were about a full store. They had three causes.

1. "Full" could not be told from "down", and nothing kept room for the small files that `close`, `rm` and a join need.
2. The [filler](bugs/later-steps-left-no-room-for-a-straggler.md) for a late step was a guess at that step's size.
3. Packs were [put off](running-out-of-space.md) by [rules](bugs/run-with-a-gap-took-the-room.md) that each needed a ledger to answer, or the same helper to hold another run's records. Idle runs and parity went round them.

## The test that failed one time in 20

`test_a_store_keeps_room_for_a_step_of_which_most_ranks_are_late` has a store of 20 MiB and steps of 10. At cbc8131 it failed 2 times of 60. Both times later steps had stored 10.0 MiB, so the late one could not fit whatever became of the filler.
The filler was therefore under 10 MiB while they were written: it left out what step 0 had stored, and was scaled up from later steps that were only partly there. Those steps had 0.5 to 2 MiB each, and none more than its blocks, so duplicates, which had been suspected, were not the cause.
With ballast it passed 60 times of 60.

## Options

Only the last was built. The others were dropped on paper.

| Option | Why not |
|---|---|
| One ballast file, deleted at "no space"; until it is back, only control files and awaited packs | A step that is larger than the file does not fit. Packs that are already on their way, and awaited ones, take the room of control files. Once `rm` lets the file back, all steps race for the rest. Parking makes every pack awaited |
| Never store ahead of a gap | Ranks would wait for a late peer as soon as staging is full, in a store with any amount of room |
| Take later packs back into staging | Staging is full by then, and a paused helper's delete could land after the step is published |
| Ask the file system for its free space | A bucket does not say, nor does a user's quota |
| Always a raw step of ballast | With good compression or holes, that alone fills a store that the run fits in |
| Each pack ahead adds a piece of its own | Helpers that race add too much with random names, and too little with fixed ones |
| **Ballast in proportion to what is stored ahead, up to two raw steps** | Chosen |

## The rule

[stores.md](../docs/stores.md#a-full-store) has it. It does not estimate the late step. It limits what may be stored ahead to about a quarter of the room, until the ballast is so large that any step fits.

- Its facts are in the store: whether the step before is published, and what the ballast holds. So it works for parked runs, for stripes, and before a ledger is back. The ledger only spares a moving run the requests.
- Only a next step deletes the large ballast. If any pack did, those on their way would take its room.
- It deletes all of it, since hundreds of helpers may be putting it back.
- A piece's name fixes its size, so helpers that grow the ballast together make one. They did each send it, so [one now writes it for all](a-drain-takes-the-quickest-way-out.md#ballast).
- The small ballast has eight pieces, and a control file takes one. Another user of the file system can take what each leaves.
- Two raw steps, since both holders of a record may write it.

**Cost.** Half a MiB on each shard. A run that has a pack two steps past a gap, or any ahead within 30 s of a failed write, makes the pool write the large ballast once. Each such pack then costs six or seven small requests. A pack that an assembler awaits now also asks the ledger first, for one round trip.

## What else it took

**`rm --all` while `close` waits.** Closing looked for packs that `rm` had deleted, and then waited for a dead helper. `rm` now leaves the mark `deleting`, for which there is room at last. Closing then ended while holders were still writing the run's packs,
which a test caught, so they now drop the records of a deleted run unwritten.

**A run of an earlier release with no file to spare.** `rm` used to refuse, and told the user to remove the oldest folder by hand. It now does that itself, and records the deletion as soon as the store takes it. Until then those steps read as damaged, as they would have.
No order avoids that in a store that takes no write at all.

**A disk that the store shares with the helpers.** Later steps filled it to where helpers refuse all blocks, so the late step never got in. Its blocks may now use that margin, a few at a time.

**A test that changed.** `test_freed_room_waits_for_a_ledger_that_does_not_answer` required that no later step be written while the ledger was away. They may be now, beside ballast. It instead fills whatever room they leave, and requires that the waiting step is published with no deletion.

## Where it ends

- A store that cannot hold the next steps of all runs together can fill with parts of each. [A later entry](next-step-gets-in.md#what-is-left) has what was done about this list.
- A step that needs over three quarters of the free room may not fit.
- While a run's next step is complete and no write has failed, later packs need no ballast. If they fill the store before that step is stored, and nothing is published, it must be enlarged. Ballast there would make each slow store slower.
- A neighbour on the file system that takes every free byte can use up the eight small pieces, one for each control file.
- Packs that passed their check just before a next step deleted the ballast can take some of its room.
