# Histories that look alike

Several open bugs of stores, copies and ledgers have one form. Two histories leave the same state in all that can be reached, and need opposite answers. Any fix of one then breaks the other, unless some new record tells them apart.
These are arguments from the code and the formats. None has been through the model.

| Bug | It must go on after | It looks the same as | What would tell |
|---|---|---|---|
| [An old copy of the store](bugs/folder-served-another-store.md), at the store's place or with the store out of reach | A restore, or a move | A stale mount, or an old pool file | Only the operator |
| [A copy of a wholly silent pool](bugs/copy-took-a-paused-run-on-a-cluster.md) | A move to other machines | A copy, while the first pool is paused | A lease in the store, without which nothing is saved. But sends must go on while the store is down |
| [A volume that is away between two looks](bugs/empty-bucket-took-the-only-copies.md) | A write to the right volume | One to an empty volume | Reading each file back after the second look. That adds a request to each pack, and a second absence defeats it |
| [`migrate` beside a namesake](bugs/migrate-with-another-pools-file.md) | The run's own store, with etcd lost | Another store with such a run | A uid, which those releases lacked |
| [`migrate` without a ledger's folders](offline-migration.md), and with etcd lost | A ledger that never moved | One that moved to the folders left out | Nothing that those releases stored |
| [An earlier release after a rehearsal](bugs/migrate-ran-beside-helpers.md) | A migration of copies, whose originals stay off | One whose originals start again | That release's reading the new link, and it cannot be changed |
| [Most members forgotten](setting-of-failures.md) | A survivor's accepted successor was decided | The forgotten decided another, whose members are all silent | The forgotten disks |
| [A ledger of two](model-of-the-epochs.md), an id used again and an old disk | One emptied disk and a power loss | A drain, and a bad disk | [Ids that are never used again](drain-beside-a-dead-member.md) |
| [An open run's newest manifest lost](bugs/lost-manifest-ended-a-run.md) | A step that is yet to be published | One that was | A second file after each manifest, which a crash can still leave out |
| [Damage in a store that takes no write](bugs/rm-failed-in-a-full-store.md) | `rm` has removed the oldest step's file | The store has lost it | A write |
| [An old folder's `--failures`](setting-of-failures.md) | etcd alone was lost, and the pool file is stale | All else was lost too, and the folder is stale | The count of changes in the pool file or the store. That is possible, and not built |

[A second sync](bugs/second-sync-was-trusted.md) is not of this form. Noting each file before its link would close that gap. But then every helper that meets a create in flight would write the manifest again, and a paused one could put it over a tombstone. That trades a fault which takes a failed sync and a power loss for one which takes a pause, so it was not built.
