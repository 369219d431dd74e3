# Jobs ended in silence, or were failed, on what the roster knew

**Found** in the project's own records, and by reading the code.

**Cause.** Plain processes got no line for a block that nobody had sent, nor did a launch that ended within 10 s. An idle run dropped its roster, and a crash of the three members lost it. And `open` returned up to 2 s before
the roster heard of the writer, so another process could take itself for the last, and fail.

**Fix.** The last process to leave names the missing block, at the latest as it exits. Members sync each coming and leaving, in at most 16 journal entries, after which one entry with the whole roster replaces them.
Of the members' rosters, the one with the most visits counts, since one may have missed a leaving.
An idle run's snapshot keeps those that have left. `open` waits for the roster.

**Test.** In `tests/writer/test_ways_out.py`, the tests of a plain process, an idle run and the roster. In `test_unpublishable.py`, those of a crash, two crashes and a short launch. Each fails without its fix.

**Cost.** `open` and `close` each wait for a sync on two members. A quick rank of a correct job prints the line if it exits before any peer has opened the run. `MPI_Finalize` after `close` rules that out.
Tests that run a launch's ranks one after another therefore allow that one line, where they had allowed none.

## What cannot be told apart

In each row, two histories look the same to the process and the pool up to the exit, and a rank may not wait for a peer. Any rule therefore passes the wrong job or fails the right one. No rule loses a block.

| The process exits, and | In one history | In the other | It gets |
|---|---|---|---|
| Has sent steps 1, 2, 3 to a named run | `first_step` is wrong | Another process sends step 0 a day later | The error, since the first is far commoner |
| Has sent only some blocks to a named run | Nobody else ever comes | Another process sends the rest | The line |
| Some ranks of its launch have not opened the run | They never will | They are slow | The line |
| Another writer has opened the run, and not closed it | That one was killed | It is at work | Nothing, since every correct job's quick ranks would print the line |

`tests/writer/test_known_limits.py` has an expected failure for each.
