# C++ with double braces no longer works

**Found by** the tester of installing and deploying.

**How it shows.** `.origin = {{1., 2.}}` does not compile. `.axes = {{"lat", "lon"}}` compiles, but makes one string from the two pointers,
and so aborts or reads stray memory. Both worked with release 0.2.0.

**Cause.** `PerAxis` (`include/tidepool/types.hpp`) is no aggregate, so the inner braces go to its first parameter.

**Fix.** `PerAxis` has a constructor for an inner list of two or more values, which C++ prefers to the one that made a string of two pointers.

**Test.** `test_cpp_takes_origin_spacing_and_axes_in_double_braces`.
