# A waiting reader asks for one sign at a time

**Problem.** A waiting reader took a full look every 50 ms, which was 130 to 176 requests a second on S3. A prefix gets about 5,500, and helpers share it. Every rank of an ADIOS2 reader waits by itself.

**Choice.** The look is as it was, and still decides everything. One class, `Lookout`, says when the next is due, for waits for a step, for a run and on a timeline, in every language.

1. Between looks it makes one request at a time: for the awaited manifest, and in every other turn for the run's end, the list of runs, the run's removal or a lost step. The pause is a tenth of the wait so far, from 20 ms to 1 s.
2. With a pool file it also keeps a call open at a member of the run's ledger, and pauses four times as long while that answers. A count past the awaited step makes a look due. Wrong or lost news therefore costs only time.

| Option | Why it lost |
|---|---|
| Only slow the full look down | It is 7 requests for a run, and 39 for an ADIOS2 reader. At one request a second, steps would be seen that many seconds late |
| One listing for all signs | Manifests and the end lie in different folders, and a listing of manifests grows with the run |
| Ask through the ranks' uplink | It takes a helper that holds a call for a slow one, and steers blocks away from it |
| The assembler tells the readers | It changes from step to step, and publishing would work for them. A member only reads its own count every 10 ms, while somebody waits |
| A thread for the pool's link | A reader may fork. The link's loop runs only inside the wait, and a child makes its own |
| A full look every 30 s on a timeline, for what gives no sign | That alone was 1.3 requests a second for ADIOS2. It is now every two minutes |

**Figures.** Single runs on a busy machine, with four cores for the pool and all readers.

| | Before | With only the store | With the pool |
|---|---|---|---|
| Requests a second on S3, from the 10th to the 15th second of a wait | 130 or more | 1, and one full look at the timeout | A quarter of that |
| From `put` until read, in a folder store: median and 99th percentile of 160, with four readers on each of 10 runs, and a 256 KB block every 12 s | Not measured | 0.67 s, 1.41 s | 0.07 s, 0.11 s |

**Cost.** A reader with only the store sees a step up to 2 s late, in a folder too, where it was 50 ms. Windows have no ledger, so the pool does not tell of them.

**Tests.** `tests/reader/test_cheap_waits.py` and `tests/adios2/test_waiting.py`.
