tidepool_module(publish tp_hold tp_analysis)
# GCC 12 warns falsely where step_sum.cpp moves an empty std::optional.
target_compile_options(tp_publish PRIVATE "$<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-maybe-uninitialized>")
