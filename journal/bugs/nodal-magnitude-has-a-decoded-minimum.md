# Nodal magnitude has a decoded minimum

**Found by** a tester of open leads.

**How it shows.** In a lossy nodal field with holes, the least magnitude is not that of the raw values, and a low quantile can pass its stated error. Without holes both are right.

**Cause.** `recount.cpp` clamps decoded components but not magnitudes, and the reader only widens the extremes.

**Not fixed.** It has no test yet.
