# The rank's one pass, and the uplink's threads

## The problem

A rank hashed each block twice. With `encode="helper"`, every raw byte crossed the uplink's one thread twice, which held a machine to about 3 GB/s. The aim was ten times ADIOS2 SST with ZFP, or about 7 GB/s on eight cores.

## The roofline

Helpers that compress take 1.1 to 1.3 CPU-s for a raw GB, so eight cores allow 6 to 7 GB/s if they never wait.

## What was tried

| Change | Result |
|---|---|
| Digest and compress in one pass, for at most 50 ms of a call | A Python rank's `send` took 0.34, 0.27 and 0.31 CPU-s a GB, against 0.38, 0.35 and 0.31, on three busy cores. `put` varied from 0.33 to 0.74 in both, so no gain was shown |
| The same for every `put` | Not built. Records would wait beside their copies, beyond `buffer_bytes`. A `put` gets one pass only if it can leave at once |
| Other threads make the system calls of a link with 2 MiB or more to move | On an idle machine `helper` gave 3.67, 3.49 and 3.27 GB/s, against cbc8131's 3.00, 2.90 and 2.60. By itself, on a busy one: 3.77 and 3.71 against 2.94 and 3.31. The ranks' machine spent about 2.0 CPU-s a GB on the idle one, against 1.45 |
| Four times the room in the uplink, 384 MiB | 3.83, 3.63 and 3.59 GB/s, with 40 MB more in a helper and almost twice the lag. Left out |
| Memory by descriptor | Tried apart: see below |

## Memory by descriptor

Three bare processes stood for a rank, its uplink and a helper. The rank either sent over a Unix socket, or wrote into 96 MiB of shared memory, from which the uplink called `sendfile`.
These are CPU-seconds for a GB moved, in three alternating runs on a busy machine:

| | Rank | Uplink | Receiver |
|---|---|---|---|
| Records of 1.1 MB, by socket | 0.10 to 0.14 | 0.22 to 0.26 | 0.10 to 0.14 |
| By descriptor | 0.12 to 0.17 | 0.16 to 0.21 | 0.10 to 0.29 |
| Raw blocks of 8 MiB, by socket | 0.20 to 0.22 | 0.28 to 0.31 | 0.16 |
| By descriptor | 0.22 to 0.28 | 0.17 to 0.24 | 0.14 to 0.19 |

So a machine would save about 0.07 CPU-s a GB of raw blocks, and under 0.01 a raw GB by default. That does not pay for memory that a paused rank may write to at any later time. It was not built.

## Why helpers that compress stay under 4 GB/s

The aim is missed. Helpers keep about 4.5 of their 8 cores busy. The guess that the uplink's room set the pace was wrong, and private uplinks, which have no such limit, gave 3.7 GB/s too.

The likeliest limit is the one disk. At a ratio of 7.5, 3.7 raw GB/s are 2.0 GB/s of two copies, the pack and its reading back. `peak` has parity instead, and its 4.9 raw GB/s are 2.1 GB/s of the same.
The disk took 1.8 to 2.6 GB/s of synced writes. CPU would be next. Three helpers spent 0.90 CPU-s a raw GB: about a third in the program's own code, which is mostly the codec, 20% receiving, 11% sending, 6% in hashes and 3% in page faults.

## The CPU of a raw GB

`./run bench cpu`, in two alternating pairs on six cores of a busy machine:

| | cbc8131 | Now | Target |
|---|---|---|---|
| Rank | 0.44, 0.45 | 0.34, 0.39 | 0.35 |
| Uplink | 0.13, 0.16 | 0.11, 0.12 | 0.12 |
| Helpers and etcd | 0.34, 0.41 | 0.32, 0.31 | 0.15 |

With three helpers, and so two copies instead of parity, the uplink took 0.15 to 0.17 against cbc8131's 0.13.

The helpers' target is this design's roofline. In a profile with two copies, the passes over the compressed bytes alone took 0.15 CPU-s a raw GB:

| Pass | CPU-s a raw GB | To save it |
|---|--:|---|
| Receiving | 0.034 | |
| The record's checksums, and that it decodes | 0.018 | Would let a damaged block be acknowledged |
| The journal's checksum | 0.017 | A new format of the journal, which trusts the record's own |
| Copying for the direct write | 0.018 | Writing from the received buffers. Entries would have to start on pages: a new format too |
| That write | 0.017 | |
| Checking again, and copying into the pack | 0.024 | The same alignment in packs |
| Reading the pack back, and comparing | 0.019 | Would end [checked writes](checked-writes.md) |

The rest is wake-ups, syncs, messages and etcd, with page faults at 0.015 or less. No saving in the table is over a twelfth of the whole, so none was built.
