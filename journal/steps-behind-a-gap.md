# Why a gap holds up later steps, and why open steps are limited

Both were found in the project's own records. Neither has a fix. `tests/writer/test_known_limits.py` has an expected failure for each.

## Complete steps behind an incomplete one

Let a simulation leave out one block of step 0, and send all of step 1. Three promises then apply:

1. Every acknowledged block appears in a published result. So step 1, and the rest of step 0, must be published.
2. A result is built from its step's full declared set of blocks. So step 0 must not be.
3. Results become visible in order, with no gaps. So step 1 must not be published before step 0.

The first contradicts each of the others, whatever the service does. It could escape only by not acknowledging a block until its step and all earlier ones are complete, and then every rank would wait
for its peers. The pool keeps the second and third, since a reader cannot detect a breach of those. It keeps the blocks too: they are published if the gap is filled, and `salvage` gives them out.

**Tried against the limit,** by a second reader, on paper. Publishing step 0 with its hole marked breaks the second promise. Counting it as deleted breaks the first, and refuses a block that was only late. Showing step 1 under another name is what `salvage` does. The limit stands.

## A rank that is far ahead

A rank that never waits for a stalled peer has its blocks acknowledged without end, and by the above none can be published or dropped. Any finite pool must refuse one at last, and only the peer can end
that refusal. So some limit must stay.

It could be that of the store and not 524,288 blocks, if the ledger moved the votes of far steps there. That was not tried. Each commit would then have to look in the store for an earlier vote, so sends would
fail with the store. The ledger's size also bounds a handover, which has to fit into the 2 s that a faulty helper may cost. A drain with 500,000 votes once held its run up for 2.6 s on a busy machine.
Counting the votes that are there, and not those that are due, would help a lone fast rank. It would not help the peers of one straggler, and would double the largest ledger. At the intended load, the limit is 262 steps, or over two hours.

**Lifting the limit was tried.** One rank then ran 60 steps of 20,000 blocks ahead of a gap, where 26 are allowed, on five real helpers and two busy cores. All 1.2 million blocks were saved.
When a member was killed, the longest wait was 0.86 s, so since [votes are copied early](copy-before-the-seal.md) an undisturbed handover no longer sets the limit. But each member's memory grew by 200 bytes a vote, to over 320 MB, with no end in sight.
One job with a dead rank would so exhaust three helpers that all users share, and then their successors. It was not kept. A higher limit would only move the wait, and lengthen the handovers that meet a fault.

The wait is not silent: a blocked writer names the missing block on standard error, and every call takes a timeout.
