# Ballast fills an empty store

**Found by** the tester of the data path.

**How it shows.** One of two writers is 100 small steps ahead, and then puts 60 MiB. Helpers want 18 GB of ballast for that, and fill the
store. The staging space fills, and all runs are BUSY until the slow writer catches up.

**Cause.** By reading: `helper/hold/room_rule.cpp` takes every step between to be as large as this one, and has no bound of two steps for
whole steps.

**Fix.** In whole steps, what lies ahead is measured: up to 32 steps are listed, and the rest are taken to be like their mean.

The first fix took the median of nine, for declared runs too. A tester showed that this is zero for a field that is due in every tenth step, so the store stuck. Declared runs have a bound, and keep the estimate that errs high.

**Test.** `test_ballast_is_at_most_three_times_what_a_writer_has_stored_ahead` and `test_ballast_grows_with_a_field_that_is_seldom_due` in `tests/faults/test_next_step.py`.

**Cost.** Up to 30 more listings, side by side, for a pack of a whole step that is far ahead.
