# The netCDF export needed hard links

**Found by** a tester, in the code.

**How it shows.** Where `link` fails, as on FAT, the export failed at its very end and deleted its file.

**Cause.** It named the file by a link, so as to replace nothing.

**Fix.** It then takes the name with an empty file, created exclusively, and renames over that. The first fix renamed with `RENAME_NOREPLACE`, which many FUSE mounts lack too.

**Test.** `test_a_file_system_without_hard_links_takes_the_file`.
