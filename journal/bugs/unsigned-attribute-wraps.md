# Unsigned attribute wraps

**Found by** a tester of the writers.

**How it shows.** In C++, a `uint64_t` attribute of 2^63 or more is published as a negative number. Python refuses such a value.

**Cause.** The constructors of `tidepool::Attribute` cast to `int64_t` with no check.

**Not fixed.** It has no test yet.
