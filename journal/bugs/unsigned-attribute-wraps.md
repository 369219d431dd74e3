# A large unsigned attribute became negative

**Found** by a tester of the writers. A `uint64_t` seed of 2^63 or more read back as a negative number.

**Cause.** `tidepool::Attribute` cast it unchecked.

**Fix.** It is refused, as in Python.

**Test.** `test_cpp_refuses_an_attribute_that_int64_cannot_hold`.

**Cost.** None.
