# An operator's command asks in growing waves

**Problem.** With the first 16 helpers of 20 or of 128 paused, `status`, the page and the metrics said that the pool was down while it published. A request went to one more
helper after each silence, until a fixed deadline: 15 helpers for the pool's status, and only 4 to 8 for every other request.

| Option | Verdict |
|---|---|
| A random order | Not built. With 16 of 20 paused, four tries all miss in 38% of commands, and the answer differs from one to the next |
| Ask all at once | Not built. Every look would cost 1,024 lists of 1,024 helpers, and `close` would run everywhere |
| Four times as many after each silence, and no end before all have had a second | Chosen. A healthy pool is asked once. One helper awake among 128 is found in the fifth wave |

That still fails if all 32 seeds are silent. The operator's pool file names etcd, so the client then reads the helpers from there. New jobs cannot do that,
so `status` raises an alert. A command on a stopped pool takes a second longer.

**What went wrong first.** `status` took 7 to 8 s with 16 of 20 paused. The four live helpers all said that no member of one ledger answered, and the client then waited
its whole patience for the paused ones. With a helper's own answer in hand, silent ones now get only a second.

The last error was also reported in place of the most telling one, so a store outage read as "no helper gave an answer". A helper's own words now outrank a failed link.
