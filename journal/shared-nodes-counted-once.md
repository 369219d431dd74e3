# Counting a shared node once

## The problem

A nodal field with holes, as on a refined level, stores each box with its last layers, since a writer cannot know whether a neighbour follows. Writers take statistics while they compress,
so a node on a face counted twice, and one on a corner up to eight times. Two boxes of three nodes gave a count of 6 for 5. A small 3D mesh gave 2,274 for 1,431, and its mean and histogram leaned towards the faces.

Only the writer has raw values, and only the assembler knows the neighbours. So exact figures of raw values need every last layer to travel losslessly.

## Options

Only the last was built. The costs of the others are computed.

| Option | Verdict |
|---|---|
| Writers leave their last layers out of the statistics | The outer nodes of each patch are then missing, and the maximum may be among them |
| Statistics for each face, edge and corner, which the assembler picks from | Eight times the statistics, and still wrong where a neighbour covers part of a face, as is usual in AMR |
| Last layers are also sent losslessly | Exact. But they are 9% of a box of 33³ nodes and 17% of one of 17³, so at a ratio of 7.5 a rank would send 1.7 to 2.2 times the bytes. That is paid in the stall |
| Taking the decoded twins out of the raw totals | A decoded value may lie in another bin than its raw one, so counts could go below zero. It decodes nearly every chunk anyway |
| Counting the decoded field again, as one more analysis | Taken. Ranks pay nothing, and the analyses' shares already spread the work and bear faults |

## How it works

A share is given the boxes of later shares that meet its bounds. For each chunk it drops the cells that a later box has, which is the reader's rule, and measures the rest. Counts are exact, and so is everything in a lossless field.
Decoded values are first held to the raw range, and readers show the raw extremes. Otherwise the minimum and maximum, which were right before, would have moved by the bound.

The recount is stored after the writers' statistics, and not in their place. Earlier readers check that those add up to the boxes' cells, and would have called the step damaged.

## The cost

With three helpers on two cores, in three alternating runs: 1,728 boxes of 33³ float32, or 248 MB, were published 0.15 to 0.18 s after they were saved, against 0.04 to 0.11 s for boxes that are not nodal.
Eight boxes took 12 to 13 ms against 6 to 9.
