# A manifest that was agreed before a shard's loss names that shard

This bug is open.

## What happens

In a catalog that is a bucket, assemblers agree on a manifest's bytes before one of them creates it. Up to eight steps of a run can have agreed at once.
If such a step's attempt fails or drops out, every later attempt creates the agreed bytes, however late. So a shard that is lost in between is still named,
even once it has been forgotten, although the pack's writer had kept the records. The step then reads as damaged, like any that was published before the loss.

A helper that must judge such a step, because it has not heard that it is published, waits for the shard. That holds up the run's later steps.
Once the shard is forgotten, `status` names the manifest to remove. A request that hangs at that shard holds the run even after that.

## What was seen

Four helpers had a backlog of 60 steps on three shards and a catalog, all buckets in memory. Then one shard hung, or answered 503.
In 16 runs, up to six steps got a manifest that named it a second or more later. Most came within 9 s, and two after the shard was forgotten.
In about half of the runs publishing stopped. Eight runs without [asking shards ahead](../catching-up-on-busy-shards.md) showed both effects too.

The test refuses one manifest while the shards are replaced. If the agreement is refused instead, the step is packed again and reads whole.

## What a fix needs

Agreed bytes cannot simply be dropped, since a paused assembler may still create them. A server that creates exclusively would settle that race, but the agreement exists for those that do not.
