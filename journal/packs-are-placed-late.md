# Packs are placed late, and hedged

## The problem

A hash chose each pack's shard, so every step needed every shard. With one of six at a tenth of its speed, the worst stall went from 0.5 s to 88 s, and [the first try at the full load](scale-runs.md#the-first-try-at-the-full-load-failed) failed that way.
A helper also wrote whatever was due first. Under overload a user with four jobs got 3.6 times the share of a user with one.

## The design

[protocol.md](../docs/protocol.md#placing-packs) has the rules. `hold/shard_routes` decides, `shard_watch` probes, and `pack_writer` runs one pack's writes.

| Choice | What lost, and why |
|---|---|
| A write is late by the upper quartile of the *other* shards' last writes, scaled by its size, with the send path's factor and floor | The send path's `Routes` itself: it is made of addresses, domains and credit, and its samples last 5 s, while a helper may write one pack in each burst |
| A hedge takes a token, which comes back only if it wins | Hedging every late write doubles the load of a store that is slow for all. A fixed share of hedges is used up by one silent shard. A refill by time is a fifth of the packs of a helper that writes seldom |
| A helper starts with one token, and saves up to three | With three from the start, 25 of 210 packs were hedged on six well shards of 13.6 Mbit/s, and 18 of those hedges lost (one run, on a busy machine) |
| A shard in doubt gets probes, and then one pack at a time | Trying it with packs alone delays a step at each try, and each keeps a thread for as long as a mount hangs |
| The loser is told to stop | Left alone, it takes a drainer's link and its pack's memory for up to 30 s |
| A loser's file stays until a manifest makes it garbage | An assembler may have found and confirmed it. `DROP=LOSER_STAYS` in `packs.pml` loses the step |
| Only the writer keeps its records until the step is published, outside its holdings | If all holders kept them, a loss would start the repair of records that are stored, just when the links are needed. So a shard and a writer that are lost within one step's publishing count as two failures |
| Looks at the catalog, and at the room of all shards, are skipped once a probe is unanswered | A plain timeout would skip them in every overload, and the room kept for a next step with them |
| A lone store's first write is hedged only after 10 s | After 1 s, a store that is slow for all got every first pack twice |
| Fair shares of bytes, by start times | Intake's queue has a whole step as its packet, and a packer sees only a part of each, of a size that it does not know beforehand |
| Where a shard tells that it has twice the ballast free, and a pack for each writer, none is written | Adding up the shards' room counts one file system several times |

The model found that a record which is packed again must heed no notice that it is stored: the notice may be of a pack on the same lost shard.

## Where the spare bytes went

`./run bench ill-store` [missed its targets](ill-stores-losses-and-derived-fields-timed.md#an-ill-store) for the bytes sent and the time until visible. Ballast was suspected. A log of every write showed none at all in the control, `full`, `silent` and `overload`, so room by `capacity` was not built.

| Seen in the log | Change |
|---|---|
| Holders refused 49 to 120 flushes in a phase, since sound packs take 5 s on such links. Partners then wrote the records again | The limit grows with the usual time while shards answer probes. 6 to 13 were then refused or unanswered, beside a paused helper |
| By lot, one of five sound shards got 73 MB and another 54, where a link carries 61 | Shards take turns. Slow writes still draw them apart: 52 to 69 MB in a later run |
| A silent shard was found after 6 to 8 s, while new helpers hedged sound writes after 1 s | Probes of shards with open writes decide both |
| A full or failing shard was sent each pack up to five times | Once, while another shard may take it |
| Many writes failed as silent after 11.0 s | The kernel had taken the whole pack, and libcurl saw no progress. Progress is now what the server has acknowledged, and a write that is given up resets its connection |

These are single runs on four cores of a busy machine, with a load average of up to 130, so **they show no gain for certain**. The last column shared its cores with another pool, the simulation and clang-tidy. No change was timed by itself. Each cell gives seconds from due to visible, and sent over stored.

| Phase | Before | All but the last change | All |
|---|---|---|---|
| Control | 19, 1.11 | 11 to 20, 1.07 to 1.11 | 16 to 19, 1.09 to 1.10 |
| `slow` | | 32, 1.21 | 15, 1.11 |
| `failing` | | 32, 1.37 | 30, 1.21 |
| `full` | 32, 1.37 | 19, 1.20 | 36, 1.39 |
| `silent` | 22, 1.27 | 20, 1.18 | 29, 1.24 |
| `lost` | | | 23, 1.12, and a stall of 7.9 s that was not traced |
| `overload`, quiet users | | 26 to 31 | 31 |
| `catalog`, after its return | | 42, 1.24 | |

In `overload`, a heavy user's small run still stalled for 15 to 21 s, with writers and staging room of its own. Each shard then has five or more uploads at once, of which TCP starves some for 10 to 30 s. The next thing to try is fewer large writes at once while probes show a queue.

## What is left

- While a shard or the catalog is silent, steps behind a late one are stored without ballast.
- A quota that `df` does not show is met on shards only once a write has failed.
- Buckets tell no room, and an operator cannot give their capacity, so they still get ballast and are not balanced by fullness.
- A user's small runs get half of the staging room that the large ones leave. In the benchmark that is about three blocks.
- A helper that joins while the catalog is away stores nothing. Its quarter of a 60 s backlog needs 10 s of all links, so no order of writes meets the target. It would have to pass its records on, or be trusted with shards that it cannot check against the catalog.
