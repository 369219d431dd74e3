# Complex cell with one filled part

**Found by** a tester of open leads.

**How it shows.** A complex cell with the fill value in only one part counts as no data in statistics and exports. With a fill value of 0, 1+0j is left out.

**Cause.** A cell counts as filled if any component is, and netCDF masks each part by itself.

**Fix.** Statistics, netCDF and VTK take a value for no data only if both parts have the mark. In netCDF the parts then have netCDF's own fill value.

**Test.** `test_a_complex_value_lacks_data_only_if_both_parts_do`.
