# The compiler widened a mask wrongly

**How it showed.** In the build with ThreadSanitizer, and only with AVX-512, wave chunks differed from those of other instruction sets, and stored ones did not decode. The ordinary build and that with AddressSanitizer passed.

**Cause.** Building one file at a time without the sanitizer led to `find_code` in `escapes.cpp`. It widened a mask of 32 lanes to 64 bits. GCC 12 spilled the mask to the stack with a store of 32 bits, and loaded 64.

**Fix.** The function stores its masks as bytes, and widens none.

**What is left.** Other vector code widens masks too, Highway's own included, so another compiler or other flags could meet the same fault. The codec's tests compare every instruction set, and found this one. Run them on such a build.
