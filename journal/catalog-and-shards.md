# A catalog, and shards that come and go

## The problem

Every file lay on the shard that its key hashed to, and every listing asked all shards. So each shard was needed to open a run, publish a step or list a store, and the list of shards was fixed for life.
With one of six shards at a tenth of its speed, the worst stall went from 0.5 s to 88 s. With one gone for good, `ls` and `salvage` refused too. [The first try at the full load](scale-runs.md#the-first-try-at-the-full-load-failed) failed in this way.

This entry is about the store's side: where files lie, and how the table changes. [one-layout.md](one-layout.md) settled the keys, and [formats.md](../docs/formats.md#shards) has them as built. Nothing here was timed.

## What was chosen

All but the files under `steps/` are in one ordinary store, the catalog. A step's file names its shard, so `put`, `read` and `remove` go by the key alone, and every wrapper in front of the store works as before.
Three rules lie in the store and not in its callers, since packs, indexes, attachments, windows and `restore` would each have had to keep them:

| Rule | Without it |
|---|---|
| A write to a shard succeeds only if its marker is read afterwards. If that is sealed, the file goes to the successor too | A paused writer's file comes after a retirement's listing, or lands in an emptied bucket. It costs one small read for each file |
| A file is absent only if the marker and the table have been read since | An emptied shard, or one that was retired under a reader, passes for damage |
| A run's first file on a folder shard waits for the owner's access list there | Opening would have to visit every shard, and `add` would race with new simulations |

## What lost

| Considered | Why not |
|---|---|
| An empty `.sealed` beside the marker, as first planned | Two requests after each write in place of one |
| Writers probe the marker, a batch at a time | It saves few requests, since packs are large, and one forgetful caller loses data |
| Checking all markers at opening, as before | A silent shard would hold up every reader. Now only a location that differs from the table's is checked then, which still refuses another order. The rest are checked at first use |
| Asking all shards at once for the catalog's place, and taking the first answer | The other threads outlive the call, inside libcurl, in programs that fork and exit. Shards are asked in turn instead, each with a second's patience. A pool file names the catalog, so helpers ask none |
| `--catalog` as a setting of the pool file | A dozen callers open the store by its location alone. As part of the location it also lets a backup name its own catalog |
| Rewriting manifests when a shard is retired | They are created exclusively, and readers hold them. A fixed list of successors in the table moves all of a step's files from that shard to one other |
| A forgotten shard with no successors | A file that was put aside, or whose name a hash places, could never be written again |
| A deletion that fails while a shard is away | Expiry looks at 512 steps in a visit, so it would stop there, and the other shards would fill. It leaves the mark `unswept` instead |
| Helpers that gather an earlier store by themselves | They cannot know that no earlier pool still writes by the hash |

## Two things that turned up

**A copy of a store points at the original.** Markers name the catalog, and the table names added shards. `rm` in a backup would so have deleted the original's packs. A part that only such a record leads to is now read-only, unless the record's own holder is where the table says.

**A published step on a lost shard would have stopped its run.** An assembler that takes over judges the last manifest by its files. If the manifest has its mark, files on a shard that is away or forgotten are now excused, since they were shown to be there before it was written.

## Gathering an earlier store

The order is: give `.shards-ready` a version that earlier releases refuse, copy, create the table, delete the originals, remove `.shards-ready`. Without the first step, an earlier pool could run between two attempts, and delete a file whose copy the second attempt would keep.
A reader goes by the hash until the table is there. It looks for the table after each listing and each small file, so a gathering cannot take a file from under it.

## Left open

- A folder shard whose mount hangs, and does not fail, holds whichever thread asks it. That includes the look at the store's free room.
- A run that never deletes again keeps its deleted steps' files on a shard that was away, until `rm`.
- A store of an earlier release needs all its shards until it is gathered.
- A plain folder or bucket cannot be given a second shard, since running helpers and readers have opened it as a plain store.
