# Ranks without a cell counted as an overlap

**Found by** the tester of upgrades, at ef4b6d2e. [An earlier fix](repeated-nodal-box-stops-analyses.md) caused it.

**How it showed.** 2,000 ranks shared a nodal profile of 24 cells, with holes. Most had no cell, so 83 gave each node. Release 0.3.0 published such
steps. After an upgrade they were saved and then refused for ever.

**Cause.** The limit of 64 boxes at a node counted equal boxes again and again, since the statistics compared each box with every one that it meets.

**Fix.** Of equal boxes only the last has any node, so both the limit and the statistics now look at that one alone. A step with 100,000 equal boxes was
published in 0.7 s, and held up another run's steps by 0.2 s at most.

**Test.** `test_any_number_of_ranks_without_a_cell_may_give_one_node`. It replaces the case that required 65 equal boxes to be refused.

**At the domain's last node** ranks without a cell were still an overlap, as in release 0.3.0. A box keeps its last layer there, so two boxes owned it.
It seemed that a writer cannot know whether its neighbour gives that node. But without holes it can: the last node but one is stored only by a box that goes on to the last. So the writer sends such a box as empty.
With holes, stored boxes may overlap anyway, and the check now treats the last layer like any other. The test is `test_the_last_ranks_may_have_no_cell`.

A step without holes that an earlier release saved and refused stays refused, and can be salvaged.
