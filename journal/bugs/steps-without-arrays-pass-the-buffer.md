# Steps with no arrays pass the buffer

**Found by** the tester of the writers.

**How it shows.** While the pool is silent, a writer that gives only 100 kB of attributes in each step gains 500 MB in seconds, with a
buffer of 32 MiB.

**Cause.** By reading: only `Writer::take_piece` (`rank/writer/writer_steps.cpp`) asks for room.

**Not fixed.** No fix has been tried.

**Test.** `test_steps_that_have_only_attributes_are_held_to_the_buffer` in `tests/open_bugs/test_resources.py` is expected to fail.
