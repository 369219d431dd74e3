# On a cluster, a copy took a paused pool's run

**Found** by a tester of open leads. Both pools acknowledged values for the same blocks.

**Cause.** A silent member counted as paused only if its address began with `127.`.

**The first fix guessed.** Silence counted on any host that had an active helper. Elsewhere it counted for 20 s, if the members' folders had turned up at other addresses: after a real move the old addresses stay silent for ever. So a first pool that was silent for longer lost the run.

**Fix.** A folder [knows its place](../generation.md), and a copy stays outside until its own pool vouches for it, or the operator takes over. The guess is gone.

**Tests.** `tests/cli/test_moved_folders.py`, and `simulate --take-overs`.

**Left.** A clone of whole machines, which [has no fix](../generation.md#what-has-no-fix). `test_a_clone_of_whole_machines_leaves_a_silent_pool_its_run` is expected to fail.
