# time_calls.py loads this library, which makes and times the calls in each compiled language.
if(NOT TARGET tidepool_fortran)
  return()
endif()
add_library(interfaces_bench MODULE calls.c calls.cpp calls.f90)
set_target_properties(interfaces_bench PROPERTIES CXX_VISIBILITY_PRESET default)
target_link_libraries(interfaces_bench PRIVATE Tidepool::fortran)
