# `down` never parks a run with many unpublished steps

**Found by** the tester of the ledger.

**How it shows.** With S3 at 20 ms a request, parking costs about 45 ms for each unpublished step. From about 2,700 steps, `down` reaches
its time limit and kills the helpers. The next `down` begins again.

**Cause.** By reading: `flush_steps` (`helper/publish/settle.cpp`) reads the packs of one step after another, and keeps nothing between
attempts. That does not count as headway.

**Fix.** Each step counts as headway, unless an earlier attempt had got as far. So attempts that fail again and again still meet the time limit. Eight steps are read at once.

**Test.** `test_down_outlasts_many_unpublished_steps_in_a_slow_bucket` in `tests/faults/test_recovery.py`.

**Cost.** None.
