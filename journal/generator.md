# The load generator and the verifier

All speeds are from one core of a shared 32-core AMD EPYC VM, and varied by up to 2x between passes.

## Fields that need no memory

80,000 ranks of 8 MiB are 670 GB a step, and the machines that play them have a few GB each. So a chunk must be
computable alone, twice (for the digest and to send it), and much faster than a socket takes it. It must also have
the same bits on the machine that verifies it.

| Option | Verdict |
|---|---|
| A sum of Fourier modes for each cell | Not built: hundreds of operations a cell, and `sin` differs between C libraries |
| One stored block, scaled for each step | Not built: every rank would send the same values, so a block put in the wrong place would pass |
| Three periodic tiles, shifted and weighted for each step | Chosen: three loads a cell |

The tiles have prime periods (61, 53, 47), so their sum does not repeat within a domain, and together they take
4 MB. Each is white noise smoothed at four scales with Kolmogorov's amplitudes, using only IEEE arithmetic. Making
them takes 40 ms. Filling 1 MiB chunks of float32 ran at 12.5 GB/s for turbulence, 9.9 for the fill-heavy kind and
3.8 for noise.

The finest scale's amplitude sets the ratio. The first guess, 0.36, gave 6.3 at a bound of 1e-3; 0.2 gave 7.1; 0.1
gives 7.5, the middle of the 7 to 8 that the speed targets assume.

| Fast codec, bound as a share of the range | 1e-2 | 1e-3 | 1e-4 |
|---|---|---|---|
| Synthetic, 128³ | 12.4 | 7.5 | 4.3 |
| Real vorticity magnitude, 91³ (NCAR SPERR test data) | 10.9 | 5.7 | 3.6 |

So the synthetic field responds to the bound as the real one does, and is somewhat smoother. It is also Gaussian,
where real vorticity is intermittent: it is a fair load for the codec, but no model of real features.

## What counts as stall

- A step is due on schedule even if the rank has not saved the one before. Otherwise an overloaded pool would slow
  its own load, and look well.
- Digests are made ahead of time. One generator core plays hundreds of ranks, and digesting them in turn at the due
  time would measure the generator. The work starts half a period early, and not straight after the last save,
  where it would compete with the slowest ranks of the burst.
- If the generator is late all the same, that counts as stall, and is reported apart as well.

## Late answers on a full core

On senders whose cores were full, answers took up to 3.2 s when the next step's digests began during a burst. To
reproduce it, one core played 417 ranks of 8 MiB for three steps, and a temporary change computed each chunk 12
times. Loopback was capped, in a network namespace. Each cell is one run, on a busy machine.

| | `helper`, 128 helpers, 4 Gbit/s, every 14 s | `auto`, 64 helpers, 2 Gbit/s, every 20 s |
|---|---|---|
| | Answers over 2 s; slowest; worst stall | The same |
| Two digest threads at the loop's priority | 206; 5.4 s; 36 s | 368; 4.8 s; 17 s |
| One at nice 10 | 18; 2.4 s; 14 s | 11; 2.2 s; 10 s |
| Two, and a transfer reads the clock after each progress report | 0; 1.7 s; 42 s | 1; 2.1 s; 18 s |
| Both changes | 0; 1.4 s; 15 s | 0; 1.4 s; 10 s |

There were two causes.

- **The digest threads left the loop a third of its core.** Its timers ran up to 0.67 s late, and up to 0.35 s with the
  digests at low priority. Without a period they keep the loop's priority, since ranks then wait for them.
- **The client made seconds of that.** A loop reads sockets before it fires timers. Once a turn lasted as long as the
  helper's heartbeat, each turn brought a progress report, which cancelled the deadline's timer and set it again. The
  attempt went on until all eight chunks had left, one in each turn.

Wrong guess: that a busy core is enough. With up to three spinning programs on the generator's core and chunks at
their real cost, no answer took over 1.94 s.

An attempt that runs to its last deadline has 0.1 s to spare, so a loop that is later than that can still break P4.

## Verifying

Rounding is monotonic, so a rounded error strictly below the bound proves that the true one is. Only ties need
exact arithmetic (two-sum and a fused multiply-add), which lets the common case run in SIMD.

| Comparing cells and recounting their statistics, float32 | GB/s |
|---|---|
| One scalar loop | 1.1 |
| The same without GCC's vectoriser, which was wrongly suspected of chaining the running sums | 1.2 |
| SIMD for runs of plain cells, the scalar loop for the rest | 1.4 to 2.1 |

Two thirds of what remains is the histogram. The verifier does not borrow the codec's faster one, since that is
what it checks.

Parts take whole steps, not blocks. Statistics and range-relative bounds need a whole step, so splitting by block
would have moved those checks into the merge. The cost is that no more machines than steps can be used.

## What the demo found

The demo's small test pauses a helper 3 s after killing another. Its first run gave 7 IN_DOUBT answers and stalls of
3.1 s: both helpers were in the same ledgers, and the dead one was replaced only when its lease ran out, 4.9 to 5.7 s
after the kill. Ledger members now watch their links to each other (`src/helper/fellow_watch.cpp`), and replace a
member whose process has ended within 0.4 to 1.0 s. Four runs of the same test then had no stall over 0.22 s. A paused
or cut-off member still waits for its lease.
