# `status` was NOT HEALTHY for runs that were fully published

**Found** by an independent test of the operator's tools. For a simulation with 250 finished runs, `status` said that 50 could not be checked, and told the operator to delete some.

**Cause.** The alert counted whatever a listing had not read. With `--simulation` that was any run beyond 200. Without, it was any note beyond 200, and a note is known to be out of date only once it is read.

**Fix.** A listing of notes reads on, for up to 5 s, until it has found over 200 runs. For a simulation with over 200 runs, `status` also asks for that listing, takes the alert from it, and shows the simulation's runs that are in it.

**Test.** `tests/cli/test_many_left_runs.py`.

**Cost.** One more request for such a simulation. If there are more stale notes than can be read in 5 s, the alert still appears until further listings have removed them.
