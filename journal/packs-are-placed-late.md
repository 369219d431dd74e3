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

## What is left

- While a shard or the catalog is silent, steps behind a late one are stored without ballast.
- A quota that `df` does not show is met on shards only once a write has failed.
- Buckets tell no room, and an operator cannot give their capacity, so they still get ballast and are not balanced by fullness.
- The staging space is shared among users, but not among one user's runs.
