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
step is incomplete or can never be published, packs go as usual, after [a reserve for a step that lacks blocks](bugs/later-steps-left-no-room-for-a-straggler.md).

### Holders that are back before their ledger

**Found** by two independent tests. One restarted all helpers two seconds apart, and the other upgraded a killed pool. No member named a step yet, so holders spent all the freed room on later steps, and nothing was left to delete.

**Fix.** For 30 s after it has read its records back, a holder with records of four steps or more of a run asks the store for the next step, and puts off later ones. It does not if a member says that the oldest step lacks blocks. The time counts from when the store answers.

**Test.** `test_freed_room_waits_for_a_ledger_that_does_not_answer[copies]` fails without the fix.

**Cost.** A listing for each try in that time. If the ledger stays away, such a backlog reaches the store 30 s later than it did, and is repaired through other helpers meanwhile.

**Still open.** With half of six helpers away, holders of parity store it, since it may be all that is left of a block. That took over a quarter of the room in six tries of eight, and the case `parity` of that test is expected to fail. A ledger that is away for over 30 s is not waited for, since a lost one would keep its blocks from `salvage`.

### `up` refused a store that takes no write

**Found** by an independent test of the operator's tools. A dead job's run had filled the store, and the pool was killed. `up` failed its check of the store, and only a running pool can close that run so that it can be deleted.

**Fix.** For a pool that has run before, `up` only warns if the store is there and can be listed. Each helper checks it before it writes. Until then none can list runs, so `close` asks for `--run`.

**Test.** `test_a_local_pool_starts_though_its_store_takes_no_write` fails without the fix.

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
