# A live run went idle after its uplink was killed

**Found** by reading the code. With the uplink killed or paused between two steps, the run read as idle 75 s later.

**Cause.** Only uplinks send KEEP_OPEN, and a rank looked for its uplink only when it had something to send.

**Fix.** Every 15 s a rank tells its shared uplink which runs it has. That call replaces a dead or silent uplink as any other does, and one that takes over a run tells the pool at once. In both cases the run was then open after 75 s.

**Test.** `tests/writer/test_ways_out.py::test_a_rank_replaces_its_uplink_between_steps`, which fails on 598ee29.

**Cost.** One local message for each rank every 15 s.
