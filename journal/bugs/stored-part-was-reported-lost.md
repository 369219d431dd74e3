# A part that had just been stored was reported lost

**Found by** the simulation: `error_is_true`, in one of 2,000 seeds of `--whole`.

**How it shows.** During a one-way partition, a writer's step fails with "some of its arrays were lost with helpers' disks", and so do the steps
that follow it. No disk has lost anything.

**Cause.** Each round of the search for a part (`helper/core/part_desk.cpp`) reads the store first, and asks the helpers 0.3 s later. A part that
is packed and dropped in between is missed by both. Two rounds were meant to cover a part that moves, but the first counted even if its holders had not answered.

**Fix.** A part is lost only if two complete rounds miss it, and then a look at the store's packs and stripes that begins after the last helper has
answered. Only a search that would have reported a loss does more work.

**Test.** `FindingAPart` in `tests/publish/part_desk_test.cpp`.
