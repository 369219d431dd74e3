# Empty table adds a record dimension

**Found by** a tester of the exports.

**How it shows.** NCO's `ncra` crashes on a netCDF export with a table that has no rows in any step. One row in any step avoids it.

**Cause.** To netCDF a length of 0 means unlimited, so the file gets a second record dimension.

**Fix.** In netCDF such a table has one row, with no data. Its `TABLE_size` is 0.

**Test.** `test_a_table_with_no_rows_adds_no_record_dimension`.
