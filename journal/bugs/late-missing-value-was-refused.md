# A lossless field's missing value was refused with a later put

**Found by** the tester of upgrades, at ef4b6d2e. An earlier fix of whole steps' attributes caused it.

**How it showed.** A program for release 0.3.0 put its refined levels first, and gave `missing_value = 1e20` with level 0. `put` raised `InvalidBlock`.

**Cause.** The writer refused a late mark that has a twin in float32, since it had not replaced that twin in the earlier boxes. But readers replace it
in a field of which some writer did not know the mark.

**Fix.** A late mark is refused only where readers cannot mend the cells: after rounding to float32, or after an earlier mark has replaced its own twin.

**Test.** `test_a_lossless_field_may_get_its_missing_value_with_a_later_put`.
