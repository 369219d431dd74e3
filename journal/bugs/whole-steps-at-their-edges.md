# Whole steps at their edges

Scripts that used whole steps carelessly, or from two programs, found these. Each has a test that failed before.

| What happened | Cause | Now |
|---|---|---|
| Writers differed in one bit of a scalar, and the run stopped for ever | The news refused a writer's next step. A program that logged the error and went on had then skipped a step | Only `flush`, `finish` and `close` raise it. A disputed `time` in a declared run had the same trap |
| `salvage` put a writer's step 20 into `step-30`, and said that 30 was not ended | It went by the pool's indexes, which differ among writers once one skips a number | It goes by numbers |
| `salvage` after `close` lacked parts of an unended step | Closing flushes what votes name, and parts have no votes. Their holders wrote them up to 90 s later | `close` asks every helper which steps of the run it holds, and has them written. A finished run is spared that |
| One damaged file of attributes held up every later step with any | The assembler needs the old values to store only changes | It compares with the readable files above the damage, and names the damaged one as lying under them. Starting afresh would have lost attributes silently |
| Holes in a refined level of integers read as 0 | Such levels passed by the rule that integers with `holes` need a fill value | The rule holds there too. A masked array would have mended only Python, and not C, xarray or the exports |

## A false conflict

A connection counts its seat's steps from what it learnt at `open`. If another has since ended 10, 20 and 30, its own 20 is offered at the index of 10.

| Option | |
|---|---|
| Look every step up as it begins | A round trip in every writer's stall, and `step` would wait for a silent pool |
| After the conflict, send the step again at the right index | Its earlier parts have left the writer's memory |
| **After the conflict, ask whether the step of that number has this digest** | A digest does not cover the index, so nothing is sent again, and the usual path pays nothing |

The next step is then looked up. A *new* step that was begun before that still fails once, for the reason in the second row.

## A later step in the place of the last

One writer ended step 20 and called `finish(20)`. Another skipped 20, and got SAVED for 30, which made the last step unpublishable. The ledger's end is an index, and both steps had the same one.

| Option | |
|---|---|
| The end carries the step's number too | It changes the journal's entries, snapshots and handovers, to store what the finisher's vote already tells |
| A member refuses a number above that of its other votes | Those may never have been chosen, and only one member need have both the end and the finisher's vote |
| The proposer reads all the votes of the last step | Work that grows with the square of the writers, in every healthy run |
| **A prepare's answer says whether the step is the last, and its lowest number** | A writer finishes only after its ending is saved, so any quorum shows both. Equal numbers cost no further message |

The proposer decides the register that has the lower number before it refuses, and refuses only a seat whose own register is empty. So a resend is answered as before. The answer is a conflict and not `Closed`, since the writer can still end step 20, which is then published.
A step that was staged before the end was proposed can still be saved. That is an ordinary skipped step, and the assembler names it.
