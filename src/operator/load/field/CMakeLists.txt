tidepool_module(field tp_base)
# The row loops are plain C++, which GCC vectorises only at this level.
target_compile_options(tp_field PRIVATE -O3)
