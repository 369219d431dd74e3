# peer.py loads this library, so that ADIOS2 gets the generator's data.
add_library(bench_field MODULE field.cpp)
set_target_properties(bench_field PROPERTIES CXX_VISIBILITY_PRESET default)
target_link_libraries(bench_field PRIVATE tp_field)
