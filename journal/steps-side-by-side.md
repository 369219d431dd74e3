# Publishing steps side by side

**Problem.** On S3 at 100 ms a request, a run published 0.69 steps a second (`./run bench slow-s3`). A step took about 15 requests in a row, and the next began only after the last of them.

**Roofline.** Steps become visible in order, so their creates are serial: one request each, or 10 steps a second.

| Option | Serial requests | Outcome |
|---|--:|---|
| Collect and analyse later steps ahead | 8 | Not enough. [Agreeing on the bytes](slipping-creates.md) is most of a create |
| Also cast the ballot ahead | 3 | Not built: 3.3 a second at best |
| **Agree on the bytes ahead, and tidy up behind** | 1 | Chosen. 6.1 a second over 100 steps, with the first step's 1.8 s |

Each figure here is one run on four cores of a busy VM.

**Costs.** A manifest's time is in the bytes that are agreed on, so it is up to seven creates early. Before, it was seven requests early. A folder needs no agreement, and there the time is taken when the step's turn has come.
A run that is moved in a bucket while it is published can leave up to eight manifests behind, and not one.

**What went wrong.**

- A step with no field due is full from the start, so one beyond the last block was published. Only steps up to the last vote are prepared now.
- Later steps are now awaited too, and would have queued at a holder before another run's oldest. Only a run's oldest has the whole head start.
- A full store once stayed stuck in `test_freed_room_waits_for_a_ledger_that_does_not_answer`. That was not reproduced. The likeliest cause was [a pack that stayed behind](bugs/pack-stayed-behind-a-step-that-had-gone.md). Other suspects were later steps that ask second holders for more copies, and the twelve new writers of small packs.
  A step now turns to other holders only when it is the oldest, and those writers rest while the store may be short of room.

## A backlog after a restart

The 8 steps a second that a long fault run had shown were not reproduced, in three runs of that seed or in restarts made for the purpose, which gave 100 to 230.
The slowest case found was a paused ledger member, at 41 a second, since each poll waits 20 ms for it. Five such polls and their pauses, for votes that two members do not prove chosen, would make 130 ms, which fits.
Polls of later steps now overlap, and that case gives over 100. `./run bench backlog` went from 102 to 272. Once the writers of small packs rested after a restart, it gave 104, on busier cores.

## Analyses

A share was read a chunk at a time, on a helper's only analysis thread, while the assembler held its only turn to merge. So 256 small blocks took half a minute on a slow store, and held up every run.
Now a share is read 4 MB at a time, with a request for each run of blocks. Three mappings may wait for the store, though only one computes, and a run gets two of those and one of two merges.
Reading from holders' memory was not tried: they drop a record when its pack is stored, which is before the analysis begins.
