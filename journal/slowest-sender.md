# The slowest sender

## The problem

On the rig the slowest sender stalled for 1.5 to 2 times the median, most of all in the first burst. The target is 1.25. Cold connections and windows were the suspects.

## What one machine shows

Capped links in namespaces do not reproduce that gap. These are the worst of three bursts:

| | cbc8131 | With [open stripes](open-stripes.md) and shrinking |
|---|---|---|
| `links-ranks`, three runs | 1.02 to 1.06 | 1.03 to 1.05 |
| `links-generator`, three runs | 1.00 to 1.02 | 1.01 to 1.17 |
| `links-incast`, one run | 1.07 | 1.12 |
| `links-weak`, one run and five | 1.22 | 1.28 to 1.55 |

In `links-weak` one sender's link is just its fair share, so it cannot make up for any time in which it idles. It ended 0.1 to 0.5 s after the median, which is a larger share of today's shorter burst.
A trace of its pieces showed no hedge and no refusal. It had three or four under way, and some took 200 to 290 ms instead of 50 to 100. Senders resent 4 to 9% of their bytes, since windows
may queue 50 ms and the switch holds about 25. So the likeliest cause is that its link idles while its few connections recover from loss. The first burst was not the worst as a rule.

## Tried, and not kept

Six bursts each, on a busy machine. The weak link needs 1.10 s.

| | The weak sender's stall, s | Slowest over median | Wire over compressed |
|---|---|---|---|
| As it is | 1.28 to 1.47 | 1.08 to 1.30 | 1.27, 1.30 |
| Copies under way for twice the window | 1.22 to 1.65 | 1.11 to 1.53 | 1.31, 1.32 |
| The same, with half the window on the wire | 1.22 to 1.64 | 1.05 to 1.41 | 1.25, 1.25 |
| Six copies may always be under way, not two | 1.29 to 1.45 | 1.04 to 1.17 | 1.29, 1.30 |
| Reno instead of BBR, three bursts | 1.25 to 1.52 | 1.11 to 1.34 | 1.24 |

Six copies meet the target, but only by slowing the others by 0.1 s, probably since more records leave before they have shrunk. The worst stall, which is what a job waits for, stays the same.

Connecting at once to all helpers that a copy may choose from took the first burst of `links-fast` from 0.45 and 0.53 s to 0.36 and 0.46 s, and later ones were no quicker. That was within the noise.

## On the rig

The rig has the store's traffic on the same links, and links that use its cores. In one run of each on noisy hosts, the slowest sender over the median was:

| | First burst | A helper is killed | One is paused |
|---|--:|--:|--:|
| cbc8131 | 1.75 | 1.31 | 1.62 |
| Now | 1.14 | 1.15 | 1.54 |

One run cannot tell that from a weak VM that cbc8131 happened to meet. In both versions the first second of the first burst moved a quarter to a third less than the next.
