# A plug-in's report could have 33 levels

**Found** by reading the code. The parser gives the number of levels around a value, so an empty array inside 32 others passed the limit of 32. An array or object now counts as a level itself.

**Test.** `Plugins.AReportHasAtMost32Levels`. The fix costs nothing.
