# Exported series shows one level

**Found by** a tester of the exports.

**How it shows.** ParaView loads only level 0 of an exported `.pvd`. Open the `.vthb` files for the others. Those files have no times.

**Cause.** The export lists `.vthb` files in a `.pvd`, whose reader has no setting for levels.

**Fix.** Levels also get `NAME.vthb.series`, which has both the times and the setting, and the export names it. Nothing in a file makes the reader of `.pvd` files load more. The `.pvd` stays, for programs that take the steps' files from it.

**Test.** `test_paraview_can_load_the_fine_levels_of_an_exported_series`.
