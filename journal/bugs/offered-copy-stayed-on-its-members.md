# An offered copy stayed on the ledger's own members

`simulate --whole` failed `garbage_goes` in 3 of 8,000 seeds. A driver that was closing a run had copied its ledger to the same three helpers, and then died or left before it sealed them.

A helper whose copy has no outcome drives a handover itself. But a member of the current epoch did so only once it was sealed, which was enough while every install came after a seal.
With the copy before the seal, the offer stayed in the journals until the ledger next moved. Members now drive for an offer too, as late as other helpers do.

Nothing in it is particular to whole steps: their seeds were only the first to meet it.
