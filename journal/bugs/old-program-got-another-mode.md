# A program of 0.1.0 got another mode than it named

**Found** by comparing the changelog's entries. A program built with 0.1.0 that named `TIDEPOOL_ENCODE_HELPER` compressed in its ranks, with no error.

**Cause.** That constant was 0, which now stands for the default.

**Fix.** The options of 0.1.0 are one member shorter, so `struct_size` shows which header a program has. With that size, 0 means that helpers compress, as it did.

**Test.** `tests/sharing/test_options.py`, case `released`, which fails on 598ee29. It had asserted the other mode.

**Cost.** An old program that left `encode` at 0 cannot be told from one that named it, and gets the default of 0.1.0.
