# Extremes hide infinity

**Found by** a tester of the connectors.

**How it shows.** An ADIOS2 reader's `Min` and `Max` leave out infinite values. For 1, Inf, -Inf and 2 they are 1 and 2.

**Cause.** They come from the analysis, which counts only finite values.

**Not fixed.** It has no test yet.
