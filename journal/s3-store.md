# The S3 store, and going past one store machine

**Problem.** Many clusters have no shared file system, and a burst of 640 GB at a ratio of 8 leaves 80 GB to store
every 30 s. A small VM syncs 180 to 320 MB/s, so the store must be able to span ten or more of them.

## Which server creates exclusively
The racing test has eight clients create the same 20 kB key, for 30 keys; it was run ten times on each server.

| Server | Keys with other than one winner | Rest of the suite |
|---|---|---|
| MinIO 2025-01-20 | 0 of 300 | passes |
| SeaweedFS 4.18 | 0 of 300 | 2 of 12 tests fail: an emptied folder stays listed, and a folder's name can be read |

The tests use MinIO. A four-node MinIO would not start on loopback addresses, so races across real gateways are untested.

The first start-up check created a key twice in a row. Bug reports showed that this proves too little:
[SeaweedFS 4.16](https://github.com/seaweedfs/seaweedfs/issues/8800) tested the condition before the upload, and
[RustFS](https://github.com/rustfs/rustfs/issues/1659) was atomic only within one endpoint. The check now sends both
creates at once, to different gateways. It uses a key of its own, since a shared one would be raced only by the first
helpers and could never be deleted safely.

## libcurl 7.88's signing
The vendor's SDK is not in Debian 12, and four kinds of request do not justify it. libcurl signs, with three catches:
- It does not add `x-amz-content-sha256`, but uses the value if given. We give `UNSIGNED-PAYLOAD`: SHA-256 ran at
  1.4 GB/s here, which would more than double the 0.5 CPU-s per GB of a write.
- It signs the path and query as they stand, so we encode and sort them.
- With `CURLOPT_UPLOAD` it waited for `100 Continue` even for four bytes. We had assumed that it did so only above
  1 MiB, and noticed because every write to the scripted server took a second (fb90a67). The usual cure, an empty
  `Expect:` header, made MinIO answer `SignatureDoesNotMatch` to every write. A POST renamed to PUT does have the
  threshold (875a48a).

## What to shard by
| Placed by | Busiest of 8 shards over the mean | Listing a step |
|---|---|---|
| Step folder (40 in a burst) | 1.67 | one request |
| File (5,000 packs in a burst) | 1.05 | one to each shard, in parallel |

These figures are from random placement, averaged over 300 draws; only the second option was built. The busiest shard
sets the publish lag, and by folder a single large simulation would never get more than one machine. By folder, a dead
shard would spare some steps, but steps publish in order, so every run would soon stall anyway.

A changed list of shards would read as a store with files missing, and would let a manifest be created a second time on
another shard. Markers prevent that. A marker on each shard alone cannot tell a wiped shard from one whose marker is
still to be written, so a seal is written last, and readers look in the opposite order.
