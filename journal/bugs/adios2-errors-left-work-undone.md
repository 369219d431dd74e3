# An error left an ADIOS2 run unfinished, or without its attributes

**Found** by the tester of the connectors: after a disputed attribute a reader waited for ever, and after a failed step later ones lacked attributes.

**Cause.** `finish` reported the dispute in place of finishing. Attributes counted as sent before their step was submitted.

**Fix.** `Close` finishes again before it throws. After a failed step all attributes are sent again.

**Test.** `test_a_run_outlasts_a_failed_step_and_a_dispute`.

**Cost.** None.
