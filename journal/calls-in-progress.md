# Limiting calls in progress

Each open, commit or wait that a helper has received holds a coroutine and up to four timers, for up to 3 s. Nothing counted
them, so a client in a loop could take a helper's memory, or end it at the loop's four million timers.

| Real use | On one link | On one helper |
|---|--:|--:|
| Measured: 20,000 ranks with 4 KB blocks open and send at once, on 4 helpers (one run, with a print of each new peak) | 146 | 4,901 |
| Worked out: a rank's `put` has 3 attempts at once, and `send` one for each thread | A few | |
| Worked out: a member's disk hangs for a whole burst of 160,000 blocks on 64 helpers | 2,500 | 160,000, all from helpers |
| Worked out: the largest ledger is installed, with 524,288 votes of about 70 bytes | 9,000 | |
| Worked out: one call from each link that a helper can have | 1 | 65,536 |
| The limit | 32,768 | 131,072, for ranks' calls |

- A limit for each link alone would not do: a client can open more links, or close one and leave its calls running.
- The limit in all refuses only ranks. Otherwise one user could stop the votes and copies of all the others.
- A call counts until its last `Caller` is gone, not until it is answered, so one that wants no answer counts too.
- A declaration or a commit may fill a frame of 2 MiB, so a count alone would bound no memory. Long heads count as more calls.
- The refusal is `kUnavailable`, on which every released client tries another helper.
