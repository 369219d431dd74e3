# Writing during the burst

## The problem

Behind capped links the store got nothing during a burst, and then worked for longer than the burst had lasted. There were two causes.

1. [Write-back yielded](write-back-yields.md) whenever intake was pressed. That is right where a link's two directions share one rate, and wastes the store's time on any other.
2. A pack waited for its step's last record, since [files are to be few](few-files.md). A helper that gets 10 MB of a step writes one pack.

## The roofline

With a burst of time B and a store that needs S for it, the serial way takes B + S, and the least is the larger of the two. In `visible-s3`, B is 2.6 s and S is 3.1 s, so the floor is 0.55 of the serial way.
Nothing can leave before a helper has its first section. At 5 MiB of a share of 9.8 MB that is after 1.4 s, so S3's least part makes the floor 4.5 s, or 0.79. The larger a helper's share, the less that matters.

## When to write

| Option | Outcome |
|---|---|
| Always yield | The old way |
| A setting | Not built. An operator seldom knows, and a store on the helpers' disks competes too |
| A test at the start | Not built. It needs a full link, which only a burst gives |
| **Compare intake's rate with and without writes** | Chosen. Samples of 50 ms, the last 32 of each kind |

A bare comparison of means would not do: a helper that gets four records a second has samples of 0 or 22 MB/s, and the one helper that yields by chance sets the step's time. So a loss counts only beyond two standard errors. A full link has a steady rate, and four samples show a loss of a tenth.
Each verdict is tried again after 10 s of pressed intake. A helper sees only what its own writes cost its own intake, not what they cost others on a shared switch.

At first every pack that was due could go. But packs on their way kept the cache crowded, so the next were cut at 16 MB, and `visible-full-links` had 10.3 packs a step instead of 6. Now only full packs go while intake is pressed, and the rest is sent ahead.

## How to write early without more files

| Option | Outcome |
|---|---|
| Packs of 4 MiB, or 1 MiB | In a prototype: 0.82 with 2.6 times the files, and 0.72 with 6.8 times |
| Fill helpers one after another | Not built. A stripe needs seven at once |
| The index first, sent last | Not built. On S3 the first part would need 5 MiB of records too, which have to be held back |
| One index at the end | Not built. Readers of an index know no file's size, and S3's first part cannot name it |
| One write that blocks until the pack is whole | Not built. Hedging would take it for a hung one |
| **Sections, each with its index, sent ahead as a hint** | Chosen |

The records stay in their queue and in the cache, and the pack's write still gets all its bytes. So no rule about when a copy may go has changed, and an upload that fails or vanishes costs only time.
The price is that a search of indexes after a loss reads once for each section, and that a killed helper leaves a multipart upload for the server to expire.
Packs of whole steps are laid out by field, which sections would undo, so only the first change serves them. The simulation's records are too small to be sent ahead; real processes test that.

## Figures

Both changes together, against the same build with both switched off, on four cores of a busy machine. Each run is the median of three bursts.

| Due to visible, s | Off, one run | On, two runs | Stall, off and on | Packs a step |
|---|---|---|---|---|
| `visible-folder` | 6.50 | 4.99, 5.17 | 2.57; 2.59, 2.63 | 8 in both |
| `visible-s3` | 5.87 | 5.12, 5.74 | 2.58; 2.62, 2.75 | 8 in both |

In those loads neither change can gain alone: there is no early pack to release, and no section while write-back yields. One early run of `visible-s3` had a step of 11 s, as had 68db1369 beside it. Its cause was not found.

Against 68db1369, which also differs in how ranks shrink. This is one pair each, side by side on four cores at a load average of about 150, so it is no timing on a quiet machine. That is still to be made.

| | Due to visible, s: 68db1369, now | Stall, s | Packs a step |
|---|---|---|---|
| `visible-s3` | 8.37, 5.20 | 3.01, 2.72 | 8, 8 |
| `visible-folder` | 7.00, 5.34 | 2.89, 2.61 | 8, 8 |
| `visible-full-links` | 6.31, 4.35 | 2.73, 2.47 | 7.7, 6 |
| `visible-one-rate` | 7.00, 5.88 | 3.08, 3.15 | 8, 6 |

The last two were short of CPU, so they do not show that the verdict is right on a link with one rate. Only made-up samples show that so far.

## What is left

From the last vote, the assembler looks for a manifest, orders the flushes, and lists the shards that the answers name, before it creates the manifest. That listing guards against a shard that has lost its volume.
A pack's end adds a look at the room and at the run, and on S3 the completion and the witness. These are round trips, and were not timed apart. The rest is the last section's bytes.
