# A budget for the search for blocks

## The problem

Once two helpers have gone, a report makes each member of a ledger look for the blocks that they held. It read the index of every pack of every unpublished step that had such a block.
For 40 runs with eight waiting steps of 512 packs, that would be about 490,000 requests for one `status`, just when the store is needed for repair. A run may have 100,000 steps open.

## Options

| Option | Verdict |
|---|---|
| A budget for each search. What is left counts as still sought, and the next report goes on from the indexes that were kept | Taken, with 256 calls for a helper. The pool is said to bear 0 meanwhile, as it was during the long search |
| Ending at the first step that lacks a block or cannot be read | Taken. `status` says only whether there is one. That step is looked at first the next time, or its alert would come and go |
| Reading first the packs of the holders that the votes name, and stopping once all is found | Taken. Not measured by itself: in the test below every pack has a sought block |
| Limiting the rate, and going on in the background | No gain: the calls were already made one at a time. It was their number that had no bound |
| Reading only the holders' packs | Wrong: repair gives blocks to helpers that no vote names, so stored blocks would be called missing |
| Only one member searches | Wrong: each may hold only some of the votes |

## Figures

`SearchBehindAGap` in `tests/scale` counts the calls of a simulated pool. 200 steps of 32 blocks wait behind a gap, and their holders have drained.

| Calls to the store for one `status` | Before | After |
|---|---|---|
| All blocks are there | 7,428, and then none | At most 708 for each of ten, and then none |
| The store is down | 1,200 each time | 6 each time |

The price is that such a backlog takes ten reports to clear. The dashboard asks by itself.
The pool above now makes at most 120 × 256 = 30,720 calls, and an index that is larger than the first guess takes a second request. Each search still asks every helper once which of the steps' records it holds.

Those calls cannot prolong an exposure, since [repair makes none](repair-never-waits-for-the-store.md): the `Pace` tests hold it to the same limits with the store hung. And to say that the pool bears 0 while it does not know errs on the safe side.
So no promise rests on the search being quicker. Its cost in a large pool was not measured.
