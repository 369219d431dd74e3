# What a ledger cannot do without the store

Each of these waits, or errs, only while the store is down. For each there are two histories that the helpers cannot tell apart, and that call for different answers.

| Case | One history | The other |
|---|---|---|
| All members restart | They lost power | The killed pool's folders were copied, and the copy has gone on. Or they were forgotten, the run went on, and etcd was then restored |
| A new run | The name is free | Another pool on that store has the name, or this one had, and has published other values under it |
| An idle run | It is as it was parked | Another pool has resumed it |
| A job opens a live run | It is a late rank, whose sends must go on | The folder was removed, and the job is run again |

In the first three, going on would acknowledge blocks that can never be published, so the pool waits. In the last, waiting would break a promise to every job, so the pool goes on, and [keeps the blocks aside](bugs/open-joined-a-removed-run.md).

**Tried.** A driver that does not read the store after a restart is the planted bug `driver_does_not_read_the_store`, which `simulate --restored` catches.

**Considered.** Each helper could sync a list of its live copies, so that released entries cannot pass for one. That rules out the commonest second history, a parked ledger that comes back from the journals, but neither of the two above.

## Why a wholly restarted ledger has no fix

All members start from their disks, the store is down, and etcd has any backup.

| | First history | Second history |
|---|---|---|
| While they were away | Nothing happened | They were taken for lost, and forgotten. The run went on elsewhere, published step 5 with other values, and was parked |
| etcd | Is as they left it | Is restored to that |
| Helpers that knew more | None exist | Have drained |

Their disks and etcd are the same in both. If they acknowledge a block of step 5 in the first, they do in the second, where it can never be published. Only the store can tell the two apart, so they answer BUSY until it is back.
The second history needs a wrong `forget`, but today it costs only what the forgotten alone held. Going on would let it cost blocks that are acknowledged afterwards, to save a wait that needs two faults beyond the one that a pool bears.
A second reading tried the folders' [places](generation.md), which now keep a copy outside. They do not help: the first pool's folders have not moved, and after a `take-over` of the copy only the store says so.
