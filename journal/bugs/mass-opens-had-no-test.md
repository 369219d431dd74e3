# The fix for mass opens had no test

**Found** by an independent check of a process with 5,000 idle runs ([second-check.md](../second-check.md)). Every change of any run woke every open that waited. 49e88a1 mended that, and added no test.

**Test.** `simulate --herd` opens 1,000 runs at once, and counts the turns of the helpers' loops: about 330 for each run, and about 1,050 with the fault put back. The limit is 600. The planted bug `a_change_wakes_every_open` keeps that difference checked.

**What failed.** A test on real processes brought 5,000 idle runs back beside a live one, whose sends were all saved within 2 s. It took 106 s in memory and 8 minutes on a busy disk, so it was not kept.
