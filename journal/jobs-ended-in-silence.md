# Jobs ended in silence, or were failed, on what the roster knew

**Found** in the project's own records, and by reading the code.

**Cause.** Plain processes got no line for a block that nobody had sent. An idle run dropped its roster. And `open` returned up to 2 s before the roster heard of the writer, so another process could take itself for the last, and fail.

**Fix.** The last process to leave names the missing block. An idle run's snapshot keeps those that have left. `open` waits for the roster, for 3 s at most, and the visit is repeated until it is heard.

**Test.** `tests/writer/test_ways_out.py`: the tests of a plain process, an idle run and the roster fail on 598ee29. One line of `test_default_runs.py` had asserted the silence.

**Cost.** `open` takes one more round trip, unless the process has the run to itself.

## What cannot be told apart

Take a process that sends some blocks to a named run and exits. In one history no other process ever comes. In the other, one starts a day later and sends the rest. Up to the exit, the process and the pool see
the same in both, and a rank may not wait for a peer. Any rule therefore passes the wrong job or fails the right one. The steps 1, 2, 3 get the error, since a wrong `first_step` is far commoner than a late step 0, and
the manual promises it. Other shapes get the line. Neither loses a block.

A launch that ends within 10 s of opening gets no line for ranks that never opened the run, since a quick rank of any correct short job would print it.

The roster is still lost if all three members crash. Syncing it would pin a journal entry for each visit for as long as the run lives, which was not tried.

`tests/writer/test_known_limits.py` has an expected failure for each of these.
