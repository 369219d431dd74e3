# A deed showed a private window's manifest

**Found** by the tester of the fixes to upkeep: any account could read fields' names and shapes in `.upkeep/decisions/`. No release had this.

**Cause.** The deed held the manifest.

**Fix.** It names a file in the window's own folder.

**Test.** `Visit.WritesNothingOfAWindowWhereAllMayRead`.

**Cost.** One more file is written and removed for each window.
