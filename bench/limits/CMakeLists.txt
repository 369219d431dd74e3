add_library(slow_store MODULE slow_store.cpp)
add_library(capped_store MODULE capped_store.cpp)
set_target_properties(slow_store capped_store PROPERTIES CXX_VISIBILITY_PRESET default)
