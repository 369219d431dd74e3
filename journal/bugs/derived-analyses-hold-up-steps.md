# Analyses of derived fields hold up other steps

**How it shows.** Twelve runs have a derived field on which a plug-in hangs. Another run's step, on which that plug-in is quick, is not published within 4 s. Without those runs it is.

**Cause.** A visitor uses the assembler's `Analyst`, whose permits go by the plug-in and the run, in order of arrival. By reading, features and pictures share theirs likewise.

**Fix.** Derived steps have permits of their own, and run on the threads of upkeep. The run's name in `MapShare` tells them apart.

**Test.** `test_no_step_waits_for_the_analyses_of_derived_fields`.
