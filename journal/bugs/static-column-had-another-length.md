# A table's static column had another length than the rest

**Found** by a tester. A table had four static places, and three values in a later step. The export to VTK put those at the first three places.

**Cause.** The assembler compared only the columns within a step.

**Fix.** It compares them with the first step's static columns too, which it reads once, and does not publish a step that differs. In such a step that is already stored, readers leave the static column out.

**Test.** `test_a_step_whose_rows_a_static_column_does_not_fit_is_not_published`.
