# Paused ranks kept the others of their machine BUSY

**Found** by an independent test of the clients. Three ranks were paused while they sent 108 MB each, and a fourth could save nothing until they woke.

**Cause.** The ranks of a suspended job wake together, and send all that they were asked for. To bound its memory, an uplink stopped asking anyone in the run once silent ranks owed it 192 MiB.

**Fix.** From 144 MiB on, the uplink's beat asks for an answer, and it fetches 8 MiB or one block at a time from ranks that give one. A suspended job gives none.

A forked child also kept its parent's socket, so a dead rank could look like a paused one for as long as the child lived. The child now closes it.

**Test.** `tests/sharing/test_neighbours.py::test_paused_ranks_that_owe_more_than_the_uplink_may_hold_delay_no_other` and `tests/writer/test_ways_out.py::test_a_forked_child_does_not_keep_its_parent_s_uplink`. Both fail on 598ee29.

**Cost.** In that state the running ranks send with a small window. An uplink of 128 suspended ranks reached 260 MB once before the change, on a loaded machine. In one run after it, that test's three cases took 120 to 203 MB.
