# Complex cell with one filled part

**Found by** a tester of open leads.

**How it shows.** A complex cell with the fill value in only one part counts as no data in statistics and exports. With a fill value of 0, 1+0j is left out.

**Cause.** A cell counts as filled if any component is, and netCDF masks each part by itself.

**Not fixed.** It has no test yet.
