# Publishing beside an ill shard

## The problem

An assembler listed a step's folder on every shard, read 256 KiB of each pack, and synced the folder on every shard. So any one shard held up every step of every run.
[At the full load](where-the-time-goes.md), assemblers that logged a slow step had spent 1.7 to 7.7 s on reading indexes.

It also trusted whatever a listing showed, although a pack has its name [before its writer's sync has succeeded](bugs/second-sync-was-trusted.md).

## What it does now

| Step | Requests |
|---|---|
| Holders answer a flush with their packs' names, sizes and indexes, and for a whole step their sums | None |
| Each shard that those packs are on lists the step's folder | One for each such shard, and one for the table of shards |
| Again, if the step has then waited for over 0.5 s | One more for each |
| The manifest | As before, in the catalog |
| Tidying, for which nothing waits | One for each shard, and again after 30 s |

A pack is taken only after its shard has shown it. If the shard fails or is late, the next flush names the pack as unfit, and its writer, which still has the records, packs them again.
Only for blocks that no holder tells of does the assembler search. It asks all shards side by side and stops once it has every block. `status` and a writer's question about its earlier parts use the same search, which replaced three.

An analysis that takes over a second has its shards asked again, and gives way to another attempt if one is silent.

A shard is late after 0.7 s, and four times the median of the others' slowest answers in 10 s. Going by their last answers was tried first. But behind a full link a sound shard's listing takes up to a second, and an idle one's 5 ms. Calls that are still awaited count, so nothing is packed again when all are slow. Each shard gets eight calls at once, so a silent one cannot take the 48 threads.

## Options that lost

| Considered | Why not |
|---|---|
| Ask each shard for its marker, and list nothing | It is one request too, but shows less. A pack that went aside while its run's folder was away, or that was deleted or cut short, would be named by a manifest, and the copies would go |
| Take the packs at once, and drop those of a shard that turns out late | The statistics of a wide step are merged as they come, and cannot be taken out again |
| The ledger's quorum syncs a pack's name before its copies go early | Each such pack would cost a round of votes, and the names would have to move with every handover and into every snapshot. The assembler would still need the pack's shard |
| An empty mark beside such a pack | It was built first. It is as available as the pack, but a writer that is killed leaves none, and its packs would be copied at the worst moment |
| Send the word to the ledger's members, with no sync | They drain in the same resize |

So the word of a writer that has gone lies in the store itself, and `Store::confirm` reads it. A step needs that pack's shard anyway, so no other place could be more available.
Safety does not rest on it: a pack that the store does not confirm is checked and written again.

## What is left

- A shard can still die between its last answer and the manifest. That is up to 0.5 s, and in a bucket the requests by which assemblers agree on the manifest's bytes. No order of requests closes the gap, since the two are different servers.
- The assembler still reads a pack for an index of over 1 MiB, a sum of over 256 KiB, or a whole step's pack that also has refused parts. A shard that falls silent just before such a sum is read holds that step until the request times out.
- After a drain or a kill, nobody tells of that helper's packs, so the step lists every shard. It waits only for those that it needs.

`tests/publish/ill_shards_test.cpp` holds the count of requests and each rule.

## What the benchmark showed

These are single runs of `./run bench ill-store` on four cores of a busy machine, with shards of 13.6 Mbit/s, so they are rough. Every cell that could be read was right.

| Phase | Worst stall, s | Due to visible, s | A new job's first step, s | Sent over stored |
|---|--:|--:|--:|--:|
| Control, in three pools | 0.49 to 0.69 | 14.0 to 15.4 | 3.0 to 7.0 | 1.10 to 1.15 |
| Slow | 0.52 | 15.6 | 3.0 | 1.18 |
| Silent | 0.45 | **26.9**, of 23.3 allowed | 5.0 | 1.29 |
| Full | 0.49 | **27.5**, of 25.1 | 2.7 | 1.45 |
| Failing | 0.34 | **27.4**, of 25.1 | 1.7 | 1.36 |
| Lost | 0.46 | **31.0**, of 23.0 | 3.9 | 1.21 |
| Replaced | 0.56 | 25.0 | 4.4 | |
| Catalog silent for 60 s | 0.54 | **41** after its return, of 10 | | 1.22 |
| Overload: quiet users | 0.36 | **31.4** | **8.8** | |
| Overload: a heavy user's small run | **4.7** | **41.4** | | |

After the loss two earlier steps were damaged, and `fsck` named them. In the overload, the user with one job had no step visible after 36 s, so the shares could not be compared.

No fault of the store adds to the stall. Five shards at 90% have no room for waste, which is the likeliest cause of the lag.

- The control itself sends 15% more than it stores, with a pause and a resize in 36 s. Of 202 packs 15 were hedged, and the assembler turned to second holders 14 times. A holder refuses a flush after 5 s without progress, which a sound pack can take on these links.
- While holders are only slow and another shard fails, a step's message names that shard, since it may have the block.
- Two helpers joined while the catalog was away. Such a helper takes blocks but cannot open the store, so its packs waited for the catalog's return, and then had only the spare quarter of the links.
- At first `sent` was measured from 20 s into the fault. A backlog made that 1.59, and going by the shards' growth made it 0.97, for runs that sent about 1.3 in all. It is now of the whole phase, which is exact, and stricter than the target.
