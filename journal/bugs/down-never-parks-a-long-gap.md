# `down` never parks a run with many unpublished steps

**Found by** the tester of the ledger.

**How it shows.** With S3 at 20 ms a request, parking costs about 45 ms for each unpublished step. From about 2,700 steps, `down` reaches
its time limit and kills the helpers. The next `down` begins again.

**Cause.** By reading: `flush_steps` (`helper/publish/settle.cpp`) reads the packs of one step after another, and keeps nothing between
attempts. That does not count as headway.

**Not fixed.** No fix has been tried.

**Test.** `test_down_outlasts_many_unpublished_steps_in_a_slow_bucket` in `tests/open_bugs/test_one_fault.py` is expected to fail.
