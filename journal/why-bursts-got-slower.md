# Why bursts got slower where links do not limit

## The problem

[Against 68db1369](timed-against-the-last-release.md#where-links-do-not-limit), `burst` had 1.3 times the stall, `drain` 1.6 times, and `4kb` 0.8 of the rate.

One build of 11983f0c got a switch in the environment for each suspect. It took turns with 68db1369, in a rotating order, on a 32-core AMD EPYC VM that ran nothing else.
There were three rounds, and the host was noisy in the first and the last. Every run was verified.

## `burst`: the rule for shrinking

Each figure is the mean of a round's two runs. CPU and page faults are those of all eight uplinks.

| Build | Mean stall, s | Compression ratio | Uplinks' CPU-s | Thousands of page faults |
|---|---|---|---|---|
| 68db1369 | 0.37, 0.37, 0.36 | 9.9 to 10.1 | 2.9 to 3.3 | 129 to 132 |
| The same, never shrinking (`--encode rank`) | 0.42, 0.44, 0.45 | 7.5 | 3.2 to 3.4 | 181 to 197 |
| 11983f0c | 0.36, 0.41, 0.39 | 8.4 to 8.6 | 3.3 to 3.5 | 277 |
| With the old rule for shrinking | 0.32, 0.35, 0.34 | 10.4 | 3.2 | 231 |
| Uplinks keep no stripes | 0.39, 0.41, 0.42 | 8.5 to 8.6 | 3.2 to 3.4 | 190 to 202 |
| Uplinks use huge pages | 0.37, 0.43, 0.39 | 8.5 to 8.6 | 2.8 to 2.9 | 7 to 8 |

The loss was smaller this time: 0.98, 1.11 and 1.09 times the mean stall. The stall follows the bytes that are sent, and [the new rule](shrinking-only-where-it-pays.md) shrinks fewer records. With the old rule, the new build beats 68db1369 in each round.

The new rule has two parts: it remembers the window from the last backlog, and it multiplies that by the ranks on a core. Either can be taken out to get the bytes back.
On eight cores of a busy machine, the ratio was 8.1 to 8.2 with both, 9.1 to 10.0 without the first, 9.0 to 10.0 without the second, and 9.4 to 9.6 with neither.

## `drain`: mostly the same

One run in each round. Times are in seconds.

| Build | Stall of the burst with the drain | Drain | Worst lag |
|---|---|---|---|
| 68db1369 | 0.53, 0.52, 0.60 | 0.61, 0.71, 0.64 | 0.45, 0.39, 0.42 |
| 11983f0c | 1.07, 0.86, 0.70 | 1.16, 0.89, 1.03 | 0.83, 0.68, 0.77 |
| Drainers pass nothing on, and write packs without a limit | 0.95, 0.94, 0.90 | 0.85, 0.79, 0.96 | 0.51, 0.47, 0.48 |
| The old rule for shrinking, and uplinks keep no stripes | 0.53, 0.57, 0.56 | 0.76, 0.73, 0.65 | 0.51, 0.45, 0.38 |

The last row has the old stall again. Its two switches were not timed apart here, but in `burst` the second gained nothing.
The drain begins 0.3 s into the burst, so a slightly longer burst may leave far more blocks to meet it. That was not checked.
[Passing records on](a-drain-takes-the-quickest-way-out.md) does not explain the stall. It costs 0.1 to 0.3 s of the drain and of the lag, and saves blocks if the store is slow.

## `4kb`: the question after the vote

Each figure is the median of a round's three runs. Single runs scatter from 45 to 113 MB/s, so this is weak evidence. It agrees with [the earlier trial](what-a-block-costs-its-sender.md#why-small-blocks-had-become-slower).

| Build | Raw MB/s | `sendmsg` calls for a block, in one run on a busy machine |
|---|---|---|
| 68db1369 | 88, 85, 65 | 6.8 |
| 11983f0c | 79, 78, 70 | 7.3 |
| No holder is asked, which is unsafe | 92, 89, 64 | 6.4 |

Each rank waits for its block's answer before it sends the next, so one more round trip lowers the rate. The profiles of the two builds differ in no one place.

## What was chosen

Nothing was changed.

| Option | Why not |
|---|---|
| The old rule for shrinking | The generator shrinks each record before it is due, and then only waits for as long as that took. So its 512 ranks on 16 cores shrink as if each had a core. Real ranks on shared cores [paid 2.5 times the CPU](shrinking-only-where-it-pays.md#figures) under the old rule, for a ratio of 7.52 in place of 7.49, and were slower |
| Only one part of the new rule | Not timed with real ranks |
| Ask no holder, or ask beside the vote | A block [with no copy left](bugs/commit-did-not-ask-its-holders.md) could be acknowledged |
| Huge pages in the uplink, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | It saves an eighth to a fifth of the uplinks' CPU, but none of the stall. On a busy machine it saved a third in some runs and nothing in others |

**What is left.** Real ranks with a core each may lose what the generator loses, since the remembered window still asks them to shrink later than before. No scenario has such ranks in a burst that helpers limit.

## Wrong guesses

- That the kept stripes slow the burst. They double the uplinks' page faults and memory, but only while that memory grows. On a busy machine, an uplink of 64 ranks had 37,000 faults after three bursts and 41,000 after nine, against 18,500 and 21,300 at 68db1369.
- That fewer page faults would shorten the stall. Runs on a busy machine had suggested a sixth.
- That helpers write more. With shrinking off, both builds wrote 1.41 GB for the same load, and the new helpers took less CPU.
