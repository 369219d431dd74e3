# `salvage` gave up a whole pack for one damaged section

**Found** by cutting the last thousandth off a pack of several [sections](../writing-during-the-burst.md). `salvage` called all 12 of its blocks lost, though nearly all were intact.

**Cause.** Each section has an index, and one that could not be read failed the reading of them all. A pack of one section has its only index at the start, so a cut costs just the blocks behind it.

**Fix.** `salvage` takes the sections before the damaged index, and still names the pack as damaged. Helpers go on treating such a pack as absent.

**A second fault.** For unpublished steps, `fsck` and `restore` read only the packs' indexes, so they passed a backup whose pack had lost its end. A pack that is shorter than its index says is now damaged, and a block that only such packs have is lacking. They still do not read the bodies of those blocks.

**Tests.** `test_salvage_gives_the_blocks_before_the_cut_in_a_pack_of_several_sections` and `test_fsck_finds_a_pack_of_an_unpublished_step_that_lacks_its_last_byte`.
