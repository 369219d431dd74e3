# Catching up on busy shards

In `./run bench all-day`, publishing [fell 304 s behind](timed-against-the-last-release.md#why-all-day-falls-behind), and the store's files grew. Four causes were found and fixed.
The backlog now grows at about a third of the rate, but it still grows. The scenario is unchanged.

## Counting

A temporary line in `S3Connection::exchange` logged each request. These are the requests to the six shards in the second tenth, with 11983f0c on four cores of a busy machine.
In that tenth 720 steps were sent, about 290 were published, and the links could carry 403 MB each way.

| Request | From | Count | MB of answers |
|---|---|--:|--:|
| List a step's folder | Helpers | 14,723 | 16.7 |
| Read the store's marker | Helpers | 12,495 | 7.4 |
| Read the shard's marker, and list its counts | Helpers | 19,863 | 19.3 |
| Write a pack, or write or remove its witness | Helpers | 3,837 | 2.3 |
| Read a pack for its index | Helpers | 463 | 72.1 |
| Read a pack | Consumers | 798 | 105.8 |

A shard's queue holds about 170 ms, and a request took 150 ms on average. The period is 300 ms.

## The four causes

1. **Searches fetched whole packs.** A step that has waited often names a writer that has left since, so the assembler reads that pack's index from the store. It asked for the first 256 KiB, and the packs have 131 KB.
   That is how the backlog took the links. It now asks for a sixteenth of the pack, and at least 16 KiB: 19 KB a read instead of 156. A small pack with a larger index takes a second request.
2. **The lead kept moving.** An assembler [yields the lead](bugs/slow-mount-set-the-pace.md#an-assemblers-own-mount) if its manifest took three times as long as another member's last. That time included the listing of busy shards, and waits behind its own work.
   So the member at work often looked slow. Each yield threw away up to 23 prepared steps, and the next assembler took seconds for its first. On buckets only the create now counts, since only that holds up the next step.
3. **One listing in each step's turn.** `check_shards` asked a step's shards again only once the step before was dated. On a catalog that is a bucket, the next seven steps now ask meanwhile.
   The rule at the turn is the same: every shard must have answered in the last 0.5 s before it, or is asked again.
   Moving the check behind the turn would be simpler, but is weaker: a step could then agree on its manifest although the step before it drops out, and a later attempt would publish those old bytes.
4. **Expiry removed one step at a time.** A step takes about 1 s to list on all shards, and a round trip for each pack. One step's files still stood 13 s after its tombstone. Steps now go side by side, within 64 listings at once.

The simulation's store neither agrees first nor overlaps calls, so 2 to 4 are tested only by unit tests and real pools. In 28 sweeps of 4 to 300 seeds, its counts were the same with and without all four.

## What they gain

Each row is one run of the first three tenths on a VM of 32 cores, and the figures are those tenths'. The first row is the earlier whole run, on another VM. The others had the log of requests on.

| Build | Due to visible, 99th percentile, s | Unpublished steps | Thousands of files | Links' share for steps that were read |
|---|---|---|---|---|
| 0d287eed | 12, 39, 68 | 90, 260, 502 | 2.0, 5.5, 8.9 | 0.58, 0.41, 0.36 |
| Fixes 1, 3 and 4, on a noisy host | 14, 34, 56 | 62, 195, 332 | 2.0, 5.1, 7.4 | 0.60, 0.51, 0.48 |
| **All four** | 5.7, 20, 39 | 34, 101, 179 | 2.0, 4.8, 6.8 | 0.64, 0.61, 0.58 |
| All four, and shared looks | 6.7, 18, 26 | 39, 143, 191 | 2.0, 4.7, 6.6 | 0.64, 0.65, 0.63 |

Fixes 1, 3 and 4 were not timed apart, and no whole run was made. A helper's threads in the third tenth rose from 94 to 109.
On four busy cores the load is short of CPU, and the backlogs of like builds differed by a factor of two, so only the counts of those runs are of use.

## Wrong guesses

- Hedged reads and read-backs do not fill the links. Helpers' only large reads were those for indexes.
- That the marker's requests were the limit. With *shared looks*, all the empty listings of a shard that had ended before a look at its marker began shared that look.
  Looks fell from 12,200 to 8,700 a tenth, but the backlog was no smaller, and a listing could wait up to 1 s longer. It was left out.

## What is left

- **Requests.** With all four fixes a step still costs the shards 97 requests, of which 6 move packs, and that is while publishing and expiry are behind. An empty listing costs up to five requests, with its looks at the markers.
  Every shard is listed five times or more for each step: to tidy, to sweep 30 s later, at least twice to measure usage, and to expire it. By that count a step needs about 160 requests of 1 KB each, beside 424 KB of data, and the links have 560 KB for it.
  So this load does not fit until there are fewer. The first tidying ignores whether its listing can be trusted, and so needs no look at the marker. Usage could come from manifests.
- **Faults restart the pipeline.** Each move of a ledger, and each silent shard, drops the prepared steps. Logs showed gaps of 3 to 10 s after those, on the busy machine.
- **The files cannot stay within 1.1 times.** Each expired step leaves a tombstone and its digests, which is 1,440 files a tenth. That target needs a format that joins them.
- **A helper that joins while the catalog is away** still [stores nothing until it is back](publishing-beside-an-ill-shard.md#what-the-benchmark-showed). It would need the table of shards and the proof of the store from its peers. That was not tried.
