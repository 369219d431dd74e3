# Exports missed a change of kind, and split a name

**Found by** a tester of the exports, as leads.

**How it shows.** A text that became an array of as many bytes was exported as a text. In Zarr and netCDF, the size of a table `hot ions` was no coordinate.

**Cause.** Equal descriptions ended the comparison before the kinds were looked at. CF's attribute `coordinates` separates names by spaces.

**Fix.** Kinds are always compared, and the coordinate is `hot_ions_size`.

**Test.** `test_a_text_that_becomes_bytes_is_left_out`, `test_a_table_whose_name_has_a_space_keeps_its_size_as_a_coordinate`.
