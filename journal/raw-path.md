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
| Memory by descriptor | Not built. It would save one of the uplink's two copies, and the uplink is no longer the limit |

## What is left

The aim is missed. Helpers keep about 4.5 of their 8 cores busy, and the uplink's loop about a sixth of one. The guess that the uplink's room set the pace was wrong.
The next suspect, which was not measured, is that a helper's one loop compresses a block between the messages of other blocks' second copies and syncs.
