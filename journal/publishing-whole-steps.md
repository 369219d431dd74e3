# Publishing a step of a million arrays

A whole step of 2,000 writers with 500 fields of 4 KB has a million arrays. The assembler of declared runs took 1.2 s and 250 MB for 100,000 blocks,
its manifest names every block, and a reader makes a request for each. Ten times that meets none of the targets: 3 s of lag, 512 MB, and a request for each pack.

## What was chosen

| Question | Choice | Set aside, without being built |
|---|---|---|
| Who reads a million sections and merges their statistics | The helper that writes a pack. It has to parse the tables anyway to order the chunks, and stores their sum. If a pack also has a record that does not count, the assembler runs the same function on the tables | The assembler alone, which is all on one machine. Shares handed out as for analyses, which needs messages and their failures |
| How a record is gathered again | The pack's index has a group for each chunk, one to three bytes. Offsets follow from a counting sort | Deriving the order from the tables: one damaged table would then misplace every record |
| Tiling | Checked once for each combination of rosters and shape | Once for each field: 500 trees of the same boxes |
| Where a field's boxes are | In its own section, as flat lists, repeated for each field | One shared layout, which saves some 14 bytes an array and costs each reader another request |
| Scalars and texts | A field of one axis, whose chunk is in the index file. Reading and statistics need no second path | Values in the manifest, which a text of 4 MiB would make large for every reader |
| Numbers | The name of an empty file for each step. One listing gives all, and `rm` leaves them | A list in each manifest, which chains a step to the one before, so that it cannot be prepared ahead |
| Attributes | A file for each step that changes any, over a few earlier ones. A layer is merged into the next unless it is over twice its size | The whole set in each file: one counter would rewrite a 4 MiB input deck in every step |
| Nodal boxes on refined levels | Stored whole, and read in a fixed order | Trimming the upper faces, as on level 0. A patch's outer nodes have no neighbour, and would be lost |

A whole step's manifest becomes a declaration of its own in the reader. So selection, holes and the analyses are the code of declared runs.

## Measurements

The load of `./run bench many-fields-published`, with 8 helpers and all writers on 3 cores of a busy machine. One run each, so the times are rough.

| | First version | Statistics summed at once |
|---|---|---|
| Lag | 3.96 s | 2.02 s |
| Of that, waiting for packs | 3.30 s | 1.34 s |
| Of that, reading sums and drafting | 0.58 s | 0.57 s |
| CPU of the service, from its start | 14.9 s | 10.4 s |
| Largest helper | 194 MB | 210 MB |
| Stored over the records' bodies | 1.057 | 1.058 |
| Reads of a new process for one field, without listings | 28, with 25 packs | 31, with 28 packs |
| Bytes read over the field's | 1.048 | 1.048 |

The guess was that the assembler would be the bottleneck. It was the packers. About a fifth of the helpers' samples were in merging log histograms two at a time, which copies and sorts the growing sum
for each of its 80 terms. `sum_of` counts all terms into one dense table. Another 9% went to saving and setting the floating-point environment. The second column also has a shortcut for that, so it does not show either gain by itself.

## What went wrong

- Counting nested guards of the floating-point mode, and skipping inner ones, trapped in a test that changes the mode inside a guard. A guard has to look at the mode itself.
- Summing at once does not always equal merging in turn. Past 120 octaves, merging can drop a digit for bins that a later term then joins anyway. The sum is the finer of the two.
- Coordinates were first linked over all of a step's fields at once, as in a declaration. A scalar's one axis is named `x` too and did not fit, which unlinked every field. Each array is now linked by itself.
