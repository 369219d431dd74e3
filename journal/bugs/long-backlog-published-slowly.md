# A long backlog was published slowly

**Found** by an independent test of the limits: 60,000 open steps were published at about 12 a second.

**Cause.** Each wake of a holder's four writers went through all its pending steps. Each poll of a ledger member also counted its open steps, which a profile showed only once the first was mended.

**Fix.** `PackQueue` keeps the steps in order of their turn. The acceptor keeps its counts as it goes.

**Test.** `test_a_long_backlog_is_published_at_half_the_pace_of_a_short_one`, which fails with either cause left in.

**Cost.** Three more tree nodes for each step that waits.
