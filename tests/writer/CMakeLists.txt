tidepool_test(writer tp_writer tp_helper)

# Ranks in the compiled languages. They need a pool, so Python tests run them.
add_executable(careless_rank careless_rank.cpp)
target_link_libraries(careless_rank PRIVATE Tidepool::tidepool)
if(TARGET tidepool_fortran)
  add_executable(careless_fortran_rank careless_fortran_rank.f90)
  target_link_libraries(careless_fortran_rank PRIVATE Tidepool::fortran)
endif()
add_executable(exiting_rank exiting_rank.cpp)
target_link_libraries(exiting_rank PRIVATE Tidepool::tidepool)
add_executable(signalled_rank signalled_rank.cpp)
target_link_libraries(signalled_rank PRIVATE Tidepool::tidepool)
