# A long backlog was published slowly

**Found** by an independent test of the limits: 60,000 open steps were published at about 12 a second.

**Cause.** Each wake of a holder's four writers went through all its pending steps. Each poll of a ledger member also counted its open steps, which a profile showed only once the first was mended.

**Fix.** `PackQueue` keeps the steps in order of their turn. The acceptor keeps its counts as it goes.

**Measure.** `./run bench open-steps`, whose target was missed with either cause left in. It was first a test, which also failed whenever the machine was busy.

**Cost.** Three more tree nodes for each step that waits.
