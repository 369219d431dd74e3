# One uid, one history: the layout of a store

## The problem

A run's files lay in `NAME/RUN/`, under keys that the next run of that name used again. The pool had to guess whether a folder was still the same run's, and [each guess](run-folder.md) left a race.
A late request could hit a namesake, a late open declared a renamed run again, two runs of windows wanted one folder, and a run that was renamed on shards could not be read.
Several other repairs need new files too. Every change of layout costs users an upgrade of their readers, so this entry settles all of them at once. [formats.md](../docs/formats.md) has the parts that are built.

## Runs and names

| Key | Holds |
|---|---|
| `NAME/RUN/UID/` | The whole run, with its `declaration`. The uid has 16 hexadecimal digits |
| `NAME/RUN/declaration` | Pointer 0: the uid of the first run that had the name |
| `NAME/RUN/head/N` | Pointer N. The highest pointer whose run has a declaration counts |
| `.ledgers/UID/` | The chain of the run's ledger. The run's folder has only copies |
| `.removed/UID/` | What helpers had to write while the run's folder was away |

Pointers are created exclusively and never changed. A declarer draws a uid, writes its declaration under that uid, asks whether a sender still waits, and then creates the next pointer.
So a late declaration has no pointer, and a late pointer has no declaration, which left with the folder. Neither is a run, and neither can ever become one.

| Considered | Why not |
|---|---|
| The pointer first, and then the declaration | A pointer without a declaration may then be one whose writer is only slow. Others must complete it, which takes a second exclusive create, five requests in a bucket. Or they pass it over, and two runs have the name in turn |
| All pointers in `head/` | An earlier reader takes a folder without `declaration` for a stray, and gives an older run as the newest. With a version that it does not know at that key, it refuses. Pools of earlier releases lose the same exclusive create |
| All data under `.runs/UID/` | Archiving a run would save only a pointer, and access lists and bucket policies would break |
| A tag in the uid's upper half, as nested runs had | That leaves 32 random bits, too few for keys that the whole store shares. A shorter tag would be met by chance among the uids of earlier runs. So a new uid is stored as an array of one number, and an earlier one as the number |
| A run of windows numbers its pointer by its source's age | A restored run has its original's age, and an archived one may come back. The visitor of the source that has the name adds the next pointer instead |

A run that has lost its name to a later pointer keeps its folder. Readers list it as `RUN~UID`.

A reader pays two more requests to find a run by its name, one of them in turn. An open takes no more in turn, since the declaration is written beside `intact`.

## Restoring

`tidepool restore` copies a folder under a new uid, checks the copy and not the original, so that a bad transfer shows, and writes the pointer last. Manifests and stripes name their run, and are written anew.
Hard links would spare the room, but would tie a run to its backup's inodes and owner, and a file with two names counts as unsynced in a folder store.

## Marks of manifests

`manifests/INDEX.ok` is empty, and follows the manifest once its writer's own sync has succeeded. It lies beside the manifest, so that the listing which readers make anyway shows both. Packs get no such file, since write-back is the slowest part of a burst.

## Shards

The *catalog* has every file that is created exclusively, replaced, or listed for its meaning. It is the first shard, unless the store's table names another place. Only the files under a run's `steps/` are spread over the shards.

| Key | Holds |
|---|---|
| `.shards/N`, in the catalog | The table of shards: `[[id, location, state, successors], ...]`. It is created exclusively, and the highest counts. Without one, the store's location lists the shards, whose ids count from 0 |
| `.shard`, on each shard | The store and that id. An empty `.sealed` beside it says that the shard is being retired |
| `NAME/RUN/UID/steps/INDEX/FILE` | On the shard that the hash of `UID/steps/INDEX/FILE` chooses among the store's first shards. Neither name counts, so a run can be renamed |
| `NAME/RUN/UID/steps/INDEX/STEM@ID.pack` | On the shard with that id, which its writer chose. Indexes, stripes and attachments are named likewise |

Files of earlier releases' runs stay where the hash of their whole key put them.

## The pool's generation, and counts of room

| Key | Holds |
|---|---|
| `.pools/counters/`, `.pools/take-overs/` | [Helpers' counts](counts-in-the-store.md), which show an older copy of the store, and the operator's word to go on with one |
| `.users/USER/runs/UID` | `[run]`: the user has this run |
| A manifest's eighth field | The bytes that the run has added, up to and with this step |
| `deleted-FROM-TO` | `[bytes freed in the run so far]`, or empty. One file stands for a range of steps |
| `attributes/INDEX-DIGEST.value` | A long attribute's value, stored once |
