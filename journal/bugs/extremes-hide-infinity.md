# Extremes hide infinity

**Found by** a tester of the connectors.

**How it shows.** An ADIOS2 reader's `Min` and `Max` leave out infinite values. For 1, Inf, -Inf and 2 they are 1 and 2.

**Cause.** They come from the analysis, which counts only finite values.

**Fix.** A variable whose analysis has counted an infinite value is read for its extremes.

**Test.** `test_random_calls`.

**Cost.** That read, and the step's description if any variable has a hole or a NaN.
