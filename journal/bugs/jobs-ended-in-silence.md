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

An independent test found that a correct launch failed if a block moved for one step to a rank that was between two connections. A hole in a steady series now counts only once no rank of the launch can come back to that step.
`test_a_block_may_move_to_a_rank_that_is_between_two_connections` fails without that.

Another found that two launches which shared a named run, and were suspended until it was idle, were told that each other's steps would never come. The idle run had dropped them as dead.
It now keeps them until it is next idle, and counts them all as present once one has spoken. Counting them always would hide the mistakes of a job that follows a killed one. `Roster.TheDeadOfAnIdleRunCountAgainOnceOneOfThemHasSpoken` holds that.

## What cannot be told apart

In each row, two histories look the same to the process and the pool up to the exit, and a rank may not wait for a peer. Any rule therefore passes the wrong job or fails the right one. No rule loses a block.

| The process exits, and | In one history | In the other | It gets |
|---|---|---|---|
| Has sent steps 1, 2, 3 to a named run | `first_step` is wrong | Another process sends step 0 a day later | The error, since the first is far commoner |
| Has sent only some blocks to a named run | Nobody else ever comes | Another process sends the rest | The line |
| Some ranks of its launch have not opened the run | They never will | They are slow | The line |
| Another writer has opened the run, and not closed it | That one was killed | It is at work | Nothing, since every correct job's quick ranks would print the line |

Three more turn on what a process or its script does next, which the library cannot know.

| At that moment | In one history | In the other | It gets |
|---|---|---|---|
| A worker exits, and its launch's last step lacks a block | Its parent exits too | The parent's next worker sends the block | The line. The parent has never connected, so its exit is not seen |
| A process waits at the limit on open steps, and has a thread at work | That thread never sends | It sends the missing block | The line, since an error would end a correct job |
| A rank's first program exits, and the other ranks have sent later steps | It has left them out | Its script starts a program for the next | The error, since the first is far commoner. Once any rank has had a second program, the line |

Under MPICH's `-pmi-port` the ranks are not told how many they are, so some may always be yet to open the run, and the launch gets the line. It had got nothing, since such a rank skipped the check at exit.

A writer that ends by `_exit` runs none of the library's code. If it is the last, nobody is left to tell. If it is not, its machine's uplink could report its end, but a rank also hangs up on a slow uplink, and a false report can fail a correct job.
That needs proof that the process has gone, would gain only the line, and was not built.

`open` refuses a finished run, so a rank that opens again only to call `finish` fails if another has been quicker. Nothing is lost. Letting it in would also let in a rerun, which would then fail only at its first block, or not at all. That was not tried.

Independent tests found that the error for a disputed `time` is lost if the ledger moves before the writer asks. Only the members' memory has it, and carrying it through a handover and the store was not tried.

`tests/writer/test_known_limits.py` has an expected failure for each.
