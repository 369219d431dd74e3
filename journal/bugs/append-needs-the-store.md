# An ADIOS2 append needed the store

**Found** by a tester of the fixes. A writer whose machine had no mount of the store could no longer append to its own file, also with `AppendAfterSteps`. No release has this bug.

**Cause.** To [keep the right steps](append-replaced-kept-steps.md), the engine read them from the store.

**Fix.** A helper reads them, in answer to LIST_RUN_ENDS. The parameter that stood in for the look is gone.

**Test.** `test_appending_needs_no_sight_of_the_store`.

**Cost.** A new message. The ranks that ask one helper together share a look.
