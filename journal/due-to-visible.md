# The wait for a burst's results on real links

## The problem

The target was half of cbc8131's time from due to visible. On the rig, in one run of each, a burst of 84 GB took 11.3 s against 17.8. With a helper killed it took 17.1 s against 11.3, and with one paused 11.7 against 12.9.
Each machine's bytes and CPU were metered every second.

## The roofline

A helper's link carries about 0.5 GB/s both ways together, and the burst takes 0.4 of it. So [write-back yields](write-back-yields.md) for those 3 s.
Then 7.4 GB go to four shards in equal parts, and the slowest took about 0.25 GB/s, which is 7.4 s more. Both parts go with the bytes, which are 0.66 of cbc8131's, so the generator cannot reach a half.

## Shards of unequal speed

Two shards began at 0.4 to 0.55 GB/s and fell to about 0.2, as the helpers' few requests gathered at the slower two.

| Option | Outcome |
|---|---|
| Choose a pack's name so that it lands on the shard with the fewest requests | Not built. It would save up to 2 s, but quick shards would fill first, and a store is full when one shard is |
| More packs in flight | Not built. The slowest shard still gets its quarter, and each pack takes memory |

## After a kill

Helpers read about 2.4 GB back from the store. The first guess was the siblings of lost records, but those explain about a quarter. To find them, each holder of parity read 256 KiB of nearly every pack of the step, one after another.
With 23 helpers and an estimated 300 packs that is 1.8 GB, and 300 requests in a row to a store that is saturated.

Those reads are now 64 KiB, and 16 run at once. `./run bench slow-s3-kill` gave lags of 2.3, 5.2, 9.2, 2.3 and 2.2 s before, and 2.2 s in each of four runs after.
The short ones before are probably runs in which repair got the siblings from their holders first. The two changes were not timed apart.
