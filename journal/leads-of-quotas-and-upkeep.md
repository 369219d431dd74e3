# Leads on quotas, upkeep and memory

| Lead | Outcome |
|---|---|
| Attributes that pile up, and 200 texts of 4 MiB | [Fixed](bugs/piled-attributes-exhausted-helpers.md). A helper's peak was then 238 MB for the texts (one run) |
| A changed attribute is stored for each writer | True by the format, and not measured again. Writers do not talk, so each sends the new value, and records are stored as they were acknowledged. It counts towards the quota and goes with its step, so it is a limit |
| A token's `expire` is carried out twice | [Fixed before](bugs/late-order-hit-the-next-run.md). The same for `share` was [a bug](bugs/late-share-brought-a-reader-back.md) |
| `adopt` drops a rule; a damaged read skips a window; anyone can lock `command.lock` | Fixed before: [1](bugs/adopt-dropped-the-rule.md), [2](bugs/damaged-manifest-skipped-a-window.md), [3](bugs/command-lock-was-readable.md) |
| A send waits 1 s for each silent accountant | No longer so. With two of seven helpers paused, both accountants, the longest of 20 sends from 10 to 15 MiB of a quota of 16 took 0.31 s (one run) |
| "The store is full" lingers in `status` | Not reproduced. It was gone 3 s after a full folder store was enlarged, for a complete run and for one with a gap. But a second holder's error did [linger](bugs/full-store-was-taken-for-down.md) |
| With the oldest helper cut off from S3, steps were 17 s late | Not reproduced in one run of 30 s, with five helpers, eight resizes and 459 small steps. The tester's load was heavier |
| A lost manifest stalls windows in silence | Only read. A visit to an open run stops at the first absent manifest that it has not yet seen, with no alert. Readers report the loss, no snapshot goes, and the alert comes once the run is closed |
