# Running out of space

Both cases are in `tests/faults/test_space.py`, and fail at e6803db.

## A full store

With 20 MiB of store and 40 steps of 2 MiB, deleting all but the newest published step let no further step appear in 30 s. Every helper retried every step in
turn, second holders too, so the room went to two copies of parts of many steps. Nothing was published, so nothing more could be deleted.

| Option | Outcome |
|---|---|
| Each helper writes its oldest step first | Not built. One that has none of the run's oldest step goes straight on to later ones |
| After a failure, write only what an assembler asks for | Not built. Records of an incomplete step would fill the staging space, and its last blocks would never get in |
| Delete later steps' packs to make room | Not built. They are the only copies |
| Put off every pack that is not asked for while an assembler is at work | Built. In 2 of 10,000 seeds a step was never published: its records were with helpers that its assembler did not ask |
| **Put off only steps after the one that is being published** | Chosen. All 40 steps appear, in a test of 9 s |

The question costs three small calls a pack, and only while a helper has records from before its last failed write. If no member is publishing, because the oldest
step is incomplete or can never be published, packs go as usual, after [a reserve for a step that lacks blocks](later-steps-left-no-room-for-a-straggler.md).

**Still open.** An independent test restarted all helpers two seconds apart. No member answered the first one back, which spent all the freed room on later steps. `test_freed_room_waits_for_a_ledger_that_does_not_answer` is expected to fail.
Asking the store for the next step, for 30 s after a start, mended that test's six tries. But with half of six helpers away, later steps still took over a quarter of the room in six tries of eight, mostly as parity that its holders store when their partners are gone.
That may be all that is left of a block, so it cannot simply be put off, and the change was dropped.

## The staging limit

The limit counted records, but a segment is reused only when all of its entries are released. With one tiny record of an incomplete step after each
2 MiB of others, a helper took 151 MiB under a limit of 32.

| Option | Outcome |
|---|---|
| Punch holes for released entries | Not built. It is a call for each entry, not all file systems have it, and a reused segment would allocate again in each sync |
| Copy the survivors to a new segment | Not built. It needs a second way to write and name entries, to save a few small files |
| **Count whole segments, and write back at half the limit as before** | Chosen |

The tiny records then go to the store, which frees their segments. A second holder cannot free its own, so it asks the packer to hurry. Segments are at most 1/32 of the limit, and
a helper stops at seven eighths, which leaves room for the last records that it takes. The price is a small file for each open step whenever half the limit is pinned: 128 segments by default.
