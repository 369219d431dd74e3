# A planted bug survived the simulation

**Found** by CI. The planted bug `assembler_ignores_stripes_in_the_store` survived 20,000 seeds. Earlier commits had caught it only at seed 5,560.

**Cause.** It shows only if a record loses its disk, a sibling's holder is away for seconds, and the step is completed afterwards. Random faults met all three in about one seed of 10,000, and any change to the protocol draws the seeds anew. `parity_holder_ignores_the_assembler` was nearly as rare, at seed 4,124.

**Fix.** The plot `--lost-stripe` plays that case in every seed. The two bugs are caught by its seeds 1 and 2. The product did not change.

**Test.** `.ci/checks/planted-bugs`, and the plot's own seeds in `.ci/checks/simulation`.
