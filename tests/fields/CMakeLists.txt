# Each writes the run that test_languages.py describes.
add_executable(fields_in_c flow.c)
add_executable(fields_in_cpp flow.cpp)
target_link_libraries(fields_in_c PRIVATE Tidepool::tidepool)
target_link_libraries(fields_in_cpp PRIVATE Tidepool::tidepool)
if(TARGET tidepool_fortran)
  add_executable(fields_in_fortran flow.f90)
  target_link_libraries(fields_in_fortran PRIVATE Tidepool::fortran)
endif()
