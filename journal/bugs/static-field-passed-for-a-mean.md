# A static field passed for a missing mean

**Found** by the tester of open leads: `T` changed its shape within a window, and its snapshots were dropped since the run had a static `T_mean`.

**Cause.** Results were looked for by name alone, and static fields are copied into the first window.

**Fix.** A static field is no result, and is not copied if it has the name of one that the first window lacks.

**Test.** `test_a_static_field_does_not_pass_for_a_result`.

**Cost.** None.
