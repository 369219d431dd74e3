# Reading one component took the memory of all

**Found** by an independent test of the results: 425 MiB for a result of 8.

**Cause.** Python read every component of the chosen cells, and then sliced.

**Fix.** The library picks components from each decoded chunk, through `tidepool_results_step_read_components`. Reading in slabs from Python would have decoded chunks many times over.

**Test.** `test_one_component_takes_no_memory_for_the_others`.
