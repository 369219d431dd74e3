# A record counted on parities of two different stripes

**How it shows.** With `--failures 2` and the store hung, a parity's holder is lost. A record then bears only one further loss until it is stored, and no helper repairs it. `simulate --resends --failures 2` found it in one seed of 600.

**Cause.** Blocks that are sent again after BUSY can make a second stripe, with the same records on the same holders in another order. The lost helper had a parity of each stripe.
The first parity of one stripe and the second of the other were left. The record's holder counted two rows, but those cannot rebuild two records together.

**Fix.** A holder notes that two different stripes have asked after a record. Once such a record has lost a parity, it gets copies.
A parity's holder asks every 2 s, so after a loss in a record's first 2 s its repair may begin that much later.

**Test.** `Repair.ParitiesOfTwoStripesOfOneRecordDoNotAddUp`. The loss has not been shown on real processes.
