# A send ended in doubt just after another helper's disk had recovered

**Found by** CI, at ce02b12b, in `test_soak[1-5]`. One helper's reads failed for under a second. A few tenths of a second after they worked again, another helper was cut off,
and one send of 4,829 ended IN_DOUBT.

**Cause.** A disk is distrusted for 5 s after a failed read. Its helper takes new blocks and gives receipts in that time, but refuses to vouch for them at their commits.
So a block on that helper and on the one that was cut off had no holder to answer for it, and its rank repeated the same commit until the attempt ended.
`simulate --mended-disk` plays that order of faults, and ended in doubt in 8 of 60 seeds. The soak's own failure left no trace, so that it had this cause is an inference.

**Fix.** The rank [gives such a block new holders](../late-holders.md).

| Not chosen | Why |
|---|---|
| A distrusted helper refuses new blocks | In a pool of three, the next fault would stop all sends for 5 s |
| It vouches once its last probe has succeeded | A dying disk fails only now and then, and this would be the block's only copy |

**Tests.** `simulation.mended_disk`, and the planted bug `late_holders_are_not_replaced`.
