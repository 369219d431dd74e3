# Where to compress

A helper that compresses must first receive the raw bytes. A rank that compresses spends the simulation's own core.
`encode = "helper"`, `"rank"` and `"auto"` run the same function (`src/protocol/summarize.hpp`), and all three are in the product, so
there is no losing commit; cb0f6fa is the one measured. `docs/performance.md` at e6803db has the figures with a capped link.

Without a cap, on the uneven 8 GB burst at f563b8a (three runs):

| | Mean stall, s | Worst stall, s | Raw GB per service CPU-s |
|---|---|---|---|
| `helper` | 0.71, 0.81, 0.90 | 1.25, 1.61, 1.64 | 0.98, 1.00, 1.04 |
| `rank` | 0.74, 0.70, 0.68 | 1.27, 1.22, 1.25 | 2.14, 2.18, 2.13 |

I expected `rank` to be much faster here too. It halves the service's CPU, but the disk takes the same three writes, so the stall
falls by only about a seventh and peak throughput not at all. On the capped link it cuts the stall 3.5 times, and `auto` 2.8 times. That
is less than the ratio of 7.5 because the helpers' copies cross the same link.

**`helper` stays the default.** The pool exists to take this work off the simulation's cores, and with `put` the solver is computing
while the block is sent. Where the links into the pool are the limit, use `auto`: it costs a rank nothing until it is told to wait.
