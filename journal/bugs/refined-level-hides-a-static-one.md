# Refined level hides a static one

**Found by** a tester of values and analysis.

**How it shows.** A static level 0 is missing from the steps that put level 1 of that field. Giving the finer level another name avoids it.

**Cause.** In `step_fields.cpp` a step's field hides a static one by name, and not by name and level.

**Not fixed.** It has no test yet.
