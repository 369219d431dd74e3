# The last `scale_factor` held for all boxes

**Found** by the tester of the exports: 1 read as 1000.

**Cause.** A later put's attribute replaced an earlier one's.

**Fix.** A second value for a field's attribute in one step is refused.

**Test.** `test_two_puts_of_a_field_cannot_give_an_attribute_two_values`.

**Cost.** Levels with different scales need different fields.
