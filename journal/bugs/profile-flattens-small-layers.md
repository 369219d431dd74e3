# The `profile` plug-in gave 0 for small layers

**Found** by a tester of values and analysis. One cell of 1e30 turned the other layers' means from 300 into 0.

**Cause.** All layers were summed in one fixed-point scale.

**Fix.** Each layer keeps the top three 64-bit places of its own sum, at fixed powers of two, so the order of shares still cannot matter.

**Test.** `test_a_profile_keeps_layers_of_any_size`.

**Cost.** A share saves 64 KiB at most, where it saved 32.
