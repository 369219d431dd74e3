# Derived fields

**Problem.** The pool could compute nothing from two fields, so nobody could keep the vorticity and drop the velocity.

## One mechanism

A derived step is a window of one step. It is one more series of a run's note, with the same receipts, visits, shares, deeds and closing, so every fault that windows bear it bears too. What is new is the planner and the share.
A visit now takes the series that is furthest behind, since "the longest first" would have let derived steps starve windows, or the reverse.

| Lost | Why |
|---|---|
| Deriving in the assembler, before the manifest | It delays publishing, and a mistake in an expression would stop a run. |
| Deriving in ranks | They lack their neighbours' halos. |
| Adding fields to the source's step | A manifest is created once. |
| Windows straight from the expression | Each would decode the operands again, and its bound would need the expression's. So `NAME.derived` has windows as any run has. |
| Analysing `store=False` fields in memory | Pictures need the whole field's statistics first, and plug-ins have their own helpers and queues. Such values go into packs that no manifest names, and the step's tidying removes them. With statistics alone nothing is encoded. |

In C a derived field is a `tidepool_field` with an expression. A second struct would have repeated its options in four languages. A declaration's members are positional, so a later one can follow `derived`.

## The parser

PEGTL is in Debian, is only headers, and its one file compiles in 1.8 s, because the grammar has actions and no parse tree. The other candidates were judged by their descriptions, and not tried:
muparser and libmatheval evaluate one cell at a time, while a derivative needs its argument as an array, and Debian does not have ExprTk.
`parse()` gives no name a meaning, so a condition over statistics can use it with other functions.

## Precision

All is computed in float64, and [stored so](bugs/derived-values-beyond-float32.md). NumPy in float32 would be no reference, since its result depends on the order of operations by more than a tight bound. float32 operands stay so in memory, and are widened as they are loaded.
Differences are multiplied by a reciprocal and corrected with two fused operations. That gave a division's bits in the test's thousand cases, so `ddx(u) > 1` falls as NumPy's does.

Two fields of different spacing in one derivative are refused. At first the first one's counted, and the seeded test showed that `ddx(a * b)` then differed from `ddx(b * a)`.

## Halos

A chunk is 16 planes of a 128³ block, and is decoded whole. With a tile for each block, the halo decodes the four side neighbours whole: five times the work. A slab across a step of 2,000 blocks takes 490 MB.
So tiles are set back by their halo, and end where their chunks do. A share goes through its tiles in order, and keeps the thin layers that later ones need, within 48 MiB. Any other cut is right too, and decodes again what found no room.

Around a periodic axis the first tile decodes the last chunks, which mostly find no room, so a domain of n blocks along it decodes 1/n more. Computing the seam last would save that, for thin extra boxes. It is not built.

## Figures

The Q criterion of three float32 fields of 144 blocks, by `./run bench q-criterion`. All were taken on one core of a machine with a load of about 60 on 32 threads, so they are rough.

| Change | Raw GB for a CPU-second | Times NumPy's | A helper's peak |
|---|---|---|---|
| Tiles of 2^19 cells | 0.62, 0.80 | 4.8, 6.4 | 147 MB |
| Tiles of 2^20, and a shorter loop for differences | 0.59 to 0.72 | 5.1 to 7.1 | 157 MB |
| Prefetching the frames | 0.50 | 6.3 | 153 MB |

The load changed more than the code did: NumPy fell from 0.13 to 0.08 meanwhile. Beside the codec's `integrate`, which did not change, the whole work went from 15.4 to 17.0 to 15.5 times that. So neither change has a proven gain.
A fifth of the time is differences, a sixth copying into frames, and a fifth decoding. Without the correction, differences would take about half as many operations.

Computing a tile in strips of 4,096 cells a plane, so that three planes stay in the second cache, gained nothing: differences took 23 to 25% of the time without it, and 23 to 24% with it, in three profiles of each. So they are bound by their operations, and not by memory.
The whole evaluator is about 40% of the time. Five times NumPy's 0.5 GB/s would leave 0.4 s for a GB, and all the rest takes 0.8 s, so that target needs cheaper decoding and storing too.

The threads of upkeep have had a niceness of 15 all along, so their priority does not explain the stall that deriving adds to a burst. The next suspects are its packs, which share the disk with the journals, and the memory's bandwidth. Neither has been measured.
