# Whole steps in the ledger

## The problem

A declared run fixes its fields and its count of blocks, and pays a vote for each block. AMR codes deal any number of boxes anew in each step, and climate codes have
hundreds of small fields a rank. Padding ten fields to 16,384 blocks took 21 s a step, against 0.09 s, and a 4 KB block cost 146 µs of CPU.
So a run should declare only its writers, and a step is complete when each has ended it. A writer's step may be larger than its buffer, so it travels as several *parts*.

## Options

These were weighed on paper, against the code. Only the last was built.

| Option | What is wrong with it |
|---|---|
| A register for each part, and a flag on the last | Two programs on one seat each win some registers. No ending then matches them, and the run stops for ever |
| A register for each (seat, random attempt, n), and one for the seat. This was the plan | Slots need 64 bits. The ledger must tell two kinds of vote apart wherever it counts them: completeness, `finish`, parking, `status`. Abandoned attempts leave votes that block `finish`. Registers need a budget, which can deadlock. And a resend has a new attempt, so it cannot repair a lost part of the decided one |
| The same, with the attempt taken from the part's digest | It repairs, and keeps the other costs |
| **No register for a part.** The last part, the *ending*, names the others by digest, and has the seat's register | The assembler learns of the parts only from the endings, so it may flush in two rounds |

A part's vote would decide nothing: a record counts if the decided ending names its digest, and holders never look at votes. Without those votes the ledger sees a declared run with
one block for each writer. The acceptor, the handover, snapshots, `finish` and the limit on open steps did not change at all, and no budget of parts is needed, since staging space bounds records already.

## What the votes had given, and where it went

| Given by a vote | Now |
|---|---|
| A holder was still there when the block was saved | A part is prepared and committed as a block is, by a helper that skips the ledger and asks only the holders |
| Who holds it | The ending lists the holders |
| Nobody gets a vote for bytes that were never staged | The ending carries the pool's seal on each part, and helpers check them before they give a receipt. The first draft had bare hints. A made-up holder would then have kept the run from being parked, and so a pool from stopping |

## Step numbers

The pool counts steps 0, 1, 2, and writers give their own numbers. A second program must learn its seat's last number, and `status` must name an open step.
A new field would have gone into votes, bindings, seals, snapshots and the memory of digests. Instead the low half of an ending's digest *is* the number. The other 64 bits only
have to tell apart two versions of one writer's one step, so there is no birthday bound to fear.

`finish` needs no vote on the number: it names the index of a step that its writer has ended, and the registers of that step hold the number.

## The order of a seat's endings

If a writer could save step 2 before step 1 and then die, "the seat's next index" would mean nothing, and a second program could put a higher number into the gap.
So an ending is committed only after the previous one is decided. Staging still overlaps, so a step costs a writer one more commit in a row, and not one more transfer.
A seat's registers are then a prefix with rising numbers, and a search by halves finds the end or any number. It reads a register with the prepare that assemblers already use.
`tests/model/seats.pml` has a counterexample for each of these rules.

## Attributes

Leaving out attributes that have not changed would give a restarted program's resend another digest. Leaving them out of the digest would let a refused record with
other attributes be published. So the digest covers them as they were given, and the record omits them only if a saved step has them.
That last part [was wrong](bugs/repeated-attribute-was-dropped.md), and records now always have them.

## The table is in the body

A part's description of its arrays could be in the record's header. But holders keep headers in memory, stripes copy them to the parity's holder, and every reader of a pack's index decodes them all.
As chunk 0 of the body, it is parsed on arrival and for publishing, and holding, repair and parity did not change.
