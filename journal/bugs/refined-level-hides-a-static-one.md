# A refined level hid a static one

**Found** by a tester of values and analysis. Static terrain on level 0 was missing from each step that put level 1.

**Cause.** A step's own field hid a static one by name alone.

**Fix.** It hides only the same level, unless the two differ in kind, type or number of axes.

**Test.** `test_a_static_level_stays_in_steps_that_put_another`.

**Cost.** None.
