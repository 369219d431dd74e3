# Whole steps ignored `missing_value`

**Found** by the tester of the writers: marks were quantised, and doubles were rounded onto the mark.

**Cause.** Attributes were taken off a field before it was checked and converted.

**Fix.** The mark stays on the field, so it passes through the code of declared fields. A writer remembers it for later steps. One that comes after cells that it would have changed is refused. A writer that never gives the mark still cannot know it.

**Test.** `tests/fields/test_attributes_of_steps.py`.

**Cost.** Such a program with an error bound must add `fill_value`.
