tidepool_test(upkeep tp_upkeep)

# The programs that this folder's Python tests run.
add_executable(windows_in_cpp windows.cpp)
target_link_libraries(windows_in_cpp PRIVATE Tidepool::tidepool)
if(TARGET tidepool_fortran)
  add_executable(windows_in_fortran windows.f90)
  target_link_libraries(windows_in_fortran PRIVATE Tidepool::fortran)
endif()
