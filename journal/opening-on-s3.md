# Opening a new run on S3

**Problem.** A trace at 0.3 s a request showed 41 requests' time until a new run's ledger had members. The target was 15.
Three creates come in turn (the owner, the declaration and the first link), and each took seven requests, since callers [first agree on the bytes](slipping-creates.md).
The absent declaration was looked for three times. And after 0.4 s and 1.2 s two more helpers stood in for the first, and outbid it on two of the three files.

| Idea | Why not |
|---|---|
| The first link inside the declaration | A new stored format, and members would hold copies of a run that is not declared, which look like those of a removed one |
| The owner and the declaration side by side | The loser of a race for the name would leave a run in another user's folder |
| A plain conditional write for these files | Some servers let two through |
| A longer fixed wait before another helper stands in | A paused helper would cost as much in a quick store as in a slow one |

**Choice.** Every file is still decided as before, and in the same order. A helper that was alone made 32 requests in turn, counted from the code:

| Change | Requests saved |
|---|--:|
| One listing of the simulation's folder shows that the run is new, and serves for its sequence number | 5 |
| That listing also stands for each create's first read | 3 |
| A ballot needs no bytes, so those of the declaration and the link are cast beside the owner's (`Store::expect_create`) | 4 |
| Ballots are removed in the background | 3 |
| The claim and the mark are written side by side | 1 |
| The helper that has just declared a run does not list its manifests | 1 |

That leaves 15. The first plan forgot that a ballot outlasts the write of `intact`, and overlooked the listing of manifests: it took 17.
The declarations of a simulation's earlier runs, which give the sequence number, were read in turn, and are now read 16 at a time.

A helper that stands in times one read, and gives each helper ahead of it 20 times as long. It times the store again every 0.4 s, so that one slow read does not hold it for long.

**Costs.** If the first helper is paused, an opening takes 20 requests' time longer. A failed opening may leave two empty ballots. Opening a run that has left the pool takes a listing more.
A ballot may now be old when it is used, so a vote counts only if the listing still shows its ballot: the run's folder may have been deleted in between.

**Test.** `test_a_new_run_opens_in_15_requests_in_turn` numbers the requests by what had been answered when each came, and withholds the answer to every removal.
