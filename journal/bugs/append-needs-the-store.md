# An ADIOS2 append needs the store

This is not fixed. Release 0.3.0 does not have it.

**Found** by a tester of the fixes. A writer whose machine has no mount of the store can no longer append to its own file, also with `AppendAfterSteps`.

**Cause.** To keep the steps that an append must keep, the engine now reads them from the store. The pool would have to tell it instead. The earlier bug lost steps, so its fix stays.

**Test.** None yet.
