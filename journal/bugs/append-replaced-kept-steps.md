# An ADIOS2 append replaced steps that it had to keep

**Found** by the tester of the connectors: 0 1 2 3 4 read as 0 1 4. A restart also overtook steps that were saved and not yet published.

**Cause.** A program's later `Open` went by its own counter, and `AppendAfterSteps` was taken for a step's number, with no look at the store.

**Fix.** Every append looks. The counter serves only if no other program's run has followed, since the program's own last steps may not be complete yet.

**Test.** `test_appending_keeps_what_another_program_has_appended_meanwhile` and the next.
