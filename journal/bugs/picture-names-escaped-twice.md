# Pictures' names were escaped twice

**Found** by an independent test of the results. `show --attachments` wrote `slice-%25C3%25A9.png` for `slice-%C3%A9.png`, and failed for a long name of an axis.

**Cause.** The analysis escapes the axis's name, and `show` escaped the whole name again.

**Fix.** `show` writes the name as it is, and refuses one that is no plain file name.

**Test.** `test_pictures_are_written_under_the_names_that_the_analysis_gives`, which fails without the fix. It cost nothing.
