# Generating and verifying whole steps

## The problem

A declared step shows by itself that a block is missing. A whole step does not: refined levels have holes, and a table has any length. So only a checker that knows what was put can tell that a step
is complete, and `generate` and `verify` knew only one block for each rank.

## What the generator is made of

| Option | Verdict |
|---|---|
| A `Writer` for each rank | It blocks, and has threads and a buffer of its own, which 2,000 writers on a few cores cannot afford. Its retries in the background would not reach the record |
| Parts cut by the generator | It would stop testing the library as soon as that changed |
| **The library's `Cutter`, `build_part` and `Backlog` on the generator's loop** | Built. The other two were only weighed |

This leaves out the checks and copies of `put`, and compresses ahead. So the benchmarks of stall and CPU use real ranks, and those with faults use the generator.

## What the verifier knows

It could have cut each step again and compared digests, or read a list of arrays from the record. The first passes a cutter that drops a piece, and the second is a million lines a step.
It computes from the workload which boxes each writer put, and asks that the stored boxes of that writer cover them once. The digests in the index say only which attempt counts.

A step of a million arrays and 4.1 GB took 6 s to verify on 3 cores. The system took 8.9 of its 16.6 CPU seconds, with one read for each array. It was left so, since the reader's joining of reads then has no part in the check.

The tests publish doctored steps under the acknowledged digests. So the digests cannot be what finds the missing array or the wrong value.

## ADIOS2 beside it

Uncompressed BP5 cost 23 to 32 µs for an array of 4 KiB, about as much as with ZFP. The first guess was that the Python binding dominated, which would have made the comparison unfair.
With the Null engine the same calls take 0.7 µs. With BP5, `Put` took 6 µs and `EndStep` 11 to 19 µs for each array. So the peer stayed in Python.
