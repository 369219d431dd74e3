# Ranks in the compiled languages, for the Python tests beside them.
add_executable(choosing_rank choosing_rank.cpp)
target_link_libraries(choosing_rank PRIVATE Tidepool::tidepool)
if(TARGET tidepool_fortran)
  add_executable(choosing_fortran_rank choosing_fortran_rank.f90)
  target_link_libraries(choosing_fortran_rank PRIVATE Tidepool::fortran)
endif()
