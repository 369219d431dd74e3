# A finished run stayed open if its ledger moved

**Found** by an independent test of the ledger. The store was down as a job finished, and the ledger's members then drained. All steps were published later, and the run never closed.

**Cause.** The last step was in the roster, in memory, and a member began to watch for it only when a writer visited. A crash of the members or an idle minute lost it altogether.

**Fix.** The last step is part of the ledger. Every journal entry repeats it, and handovers and snapshots carry it. Each member watches for as long as it is one, and the settlers of a parked ledger
close the run if they publish that step.

| Place for the last step | Why not |
|---|---|
| The run's entry in etcd | Open runs must go on while etcd is down, and a change of the entry defeats a handover under way |
| A file in the store | `finish` would fail in an outage of the store, though every block is saved |

**Test.** `tests/writer/test_finish.py`: a drain, a stop of the pool, a crash of all helpers and an idle run. All four fail on 598ee29.

**Cost.** Ledger entries and snapshots have one more field at their end. Older ones still read, and a snapshot's roster gives the step if the field is absent.
