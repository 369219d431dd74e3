# Reader gets replaced steps

**Found by** a tester of the connectors.

**How it shows.** An ADIOS2 reader can get an earlier job's steps while a new job writes the file anew, or steps that a restart has superseded. It got 0 1 2 103 104 where BP5 gives 100 to 104.

**Cause.** Nothing records that a run replaces the earlier ones until it has published a step. `bindings/adios2/input.cpp` also looks for a restart only when its list of steps is used up.

**Fix.** A run that writes anew says so in its declaration, and the reader then waits for its first step. Waiting for that of any new run would hang a program that reads its file after opening it to append.
The reader also looks for a restart before each step. It rests four times as long as a look took, up to 1 s, since a simulation may have thousands of runs.

**Tests.** `test_a_reader_gets_no_earlier_steps_of_a_file_that_is_being_written_anew` and the next.

**Cost.** The attribute `adios2_mode`, which other readers see, and which a native writer must declare to join such a run. If its job dies before a step, ADIOS2 readers get the earlier steps only after `tidepool close`.
