# Checking that blocks tile a field

**Problem.** A step may have 524,288 uneven boxes, and must not be published if two overlap or a cell is left out.

| Option | Why not |
|---|---|
| Compare the total of cells | Misses a shifted box |
| Compare every pair | 10^11 comparisons |
| Mark cells on a grid of the distinct coordinates | The grid is cubic in the number of boxes when cuts are uneven |
| Cancel signed corners | Exact for a full tiling, but cannot check a field that may have holes, or name the blocks |

The check builds a bounding-volume tree and asks, for each box, whether any other meets it. With no overlap, the total
of cells decides whether there is a hole, and halving the domain finds it. A node is split along the axis where most of its
boxes fit side by side, so that thin slabs and rods do not defeat it. The answer is always exact; only the time depends on
the layout. `store_bench` gives 1 ms for 2,000 randomly cut boxes, 45 ms for 50,000 and 0.74 s for 500,000. The other
options were not built, except that the tests compare the tree with every pair on 5,000 small layouts.
