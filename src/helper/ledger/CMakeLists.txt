tidepool_module(ledger tp_node)
# GCC 12 can read the first byte of a Result's value as if it were the error's code, and so miss a write to it. See
# journal/bugs/compiler-took-restarted-for-intact.md.
target_compile_options(tp_ledger PRIVATE "$<$<COMPILE_LANG_AND_ID:CXX,GNU>:-fno-strict-aliasing>")
