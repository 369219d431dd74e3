# Pack size, and the default codec

## How long to wait for a large pack

A helper that holds records until their step is complete writes few files. It pays in memory and publish lag, and once its cache
overflows, in reading them back. The options are switches in f563b8a: `TP_PACK_WAIT_MS=100` and `TP_EARLY_MB=16`; the first rule is
that commit's default. `uneven` sends 8 GB at once and `spread` over 4 s. Three runs, or their median:

| Write a pack | `uneven`: mean stall, s | Mean file, MB | `spread`: worst lag, s | Mean file, MB | `overload`: GB/s | Worst lag, s |
|---|---|---|---|---|---|---|
| At 48 MB, 40 records or the step's end | 0.71, 0.81, 0.90 | 14.4 | 0.60, 0.74, 0.79 | 14.7 | 4.16, 4.12, 4.18 | 1.59, 1.53, 2.36 |
| Also after 100 ms | 0.97, 0.91, 0.89 | 6.4 | 0.11, 0.10, 0.11 | 1.6 | not run | not run |
| Also at 16 MB, if the cache is over half full | 0.92, 0.93, 0.85 | 13.6 | 0.48, 0.60, 0.55 | 12.2 | 4.69, 4.45, 4.67 | 0.41, 0.46, 0.58 |

**The third rule won** (af52e04). A timer makes files as small as the burst is spread: nine times as many here. The first rule failed under
overload, where many steps are open and none reaches 40 records: nothing was written until they all ended together.

The cost is smaller files when steps are very wide (26 MB against 43 in `wide`), and perhaps a tenth more stall in a
burst that the disk limits, since packs compete with staging. The ranges overlap, so that is not established.

## `fast` or `small`

Both are in the product (`codec = "small"`), measured at f563b8a on `uneven`:

| | Mean stall, s | Worst stall, s | Raw GB per CPU-s |
|---|---|---|---|
| `fast` | 0.71, 0.81, 0.90 | 1.25, 1.61, 1.64 | 0.98, 1.00, 1.04 |
| `small` | 0.76, 0.79, 0.72 | 1.36, 1.57, 1.34 | 0.80, 0.82, 0.86 |

I expected `small` to stall longer. On one shared disk its 19% fewer bytes make up for its CPU, in bursts and at peak
(`docs/performance.md` at e6803db). **`fast` stays the default**: helper cores are what a centre pays for, `small` takes a fifth more of them and falls
below 0.8 GB per CPU-second at peak, and it decodes at about half the speed. Choose `small` when the store or the disks are the limit.
