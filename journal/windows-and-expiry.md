# Windows are a function of the store

## The problem

Climate codes write daily and monthly means, not snapshots, and XIOS computes those in its servers. Here a helper may die or leave at any moment, and a step must still
count exactly once. Expiry has the same shape: work on published steps that somebody must do, also long after the run has left the pool.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Running sums in the ranks | A rank that dies loses the window, and the solver pays the memory: 16 bytes a cell for a variance. |
| Running sums in the helpers, as blocks arrive | Any helper takes any block, and refused or repeated blocks arrive too. The sums would need owners, copies and a ledger of their own. |
| Running sums in the store, rewritten for each step | 8 to 16 bytes a cell read and written for each step, where a snapshot is about one byte read once. |
| Results inside the run's own last step of the window | Later steps would wait for it, and deleting that snapshot would delete the mean. |
| A pool-side writer that sends the window through the protocol | Needs a ledger, seats and copies for data that can be computed again. |
| Read the window's steps once it is complete, and create a manifest | Chosen. It has no state, and rivals are harmless. Its cost is that a window's snapshots stay until it ends, and that the bound is that of decoded values. |

## Decisions

- **The number of a window is that of its first step.** With the last step's, the short last window of a job that died would stay in the timeline beside the restart's full one.
- **Window k is always the same index of the derived run.** Skipping empty windows would let two rivals, one before and one after an `rm`, disagree on what an index means. An empty one is published and then deleted.
- **Files are named by their bytes.** With random names, one damaged chunk would have each retry write the rest of the window again, until the store was full.
- **A quarter of the snapshots' bound for the result's own coding.** Lossless means would be several times a snapshot's size, so that short windows with dropped snapshots would save nothing. A quarter costs two bits a cell.
- **Floats get NaN, never the fill value.** The mean of -1 and 1 is a fill value of 0.
- **A field that changes within a window has no result there.** Taking the steps that look like the last one gives a number that passes for the window's mean.
- **`keep_last` counts steps that stay.** Counting indexes deleted every checkpoint of a run whose other snapshots were dropped.
- **The options are four numbers.** A text such as "mean:24,720" would allow two lengths for one statistic, at the price of a parser and of errors that no compiler finds.

## Who does the work

Ledger members know a run only while it is open, so they cannot expire closed ones. A scan of the store by every helper grows with helpers times runs. So a run that asks gets a note,
one helper lists the notes, and it keeps only a due time for each. A user's rule needs no scan either: the command that sets it gives notes to the runs that exist, and a new run looks for the rule.

A note's counters are only hints. An older note, as a slow rival may write, makes the next visit look at more, and never skips anything. A counter passes a step only once its files are gone, because the
mark of a deletion is written first and proves nothing about them.

`rm` lists a run's manifests and step folders, which for `keep_last` would be quadratic in the run's length. The pool calls the same marking and removing without the listings. Marks that meet are now merged,
or each step would leave one, and every read lists them.

A wrong guess: that deleting as `rm` does was enough. A rank whose answer is lost sends again, and the pool answers from the manifest. An operator deletes days later, but the pool within a second, and a
correct job then got "published and then deleted" as a conflict. The pool now keeps a step's digests when it deletes it. A delay before deleting would only have made that rarer.

A visit whose share fails plans its window again before it reports a problem. It otherwise blames the store for the deletions of a rival or an `rm`. A test lets each in at every call to the store.

Testing as a user found three mistakes. The parts of a complex value were masked separately, so a fill value of 0 spoilt the mean of 1+0j. Holes that read as 0 counted only near a box. And a run whose
snapshots were all dropped was removed at once under any age, since deleted steps count as expired.

## Periodic features

Treating the last plane as plane 0 in the stitcher gives the right counts with two lines, but a drop that straddles the edge gets its centroid in the middle of the domain. So the end faces stay open
until the last merge, and a search over the regions that touch there gives each its offset in periods. A region that is reached with two offsets goes around.
Through a pool, a 256³ field with 7,000 regions was published 0.10 to 0.16 s after it was saved, with or without wrapping, and a 32³ one within the reader's first poll of 0.05 s.
