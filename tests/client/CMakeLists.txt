tidepool_test(client tp_client tp_net)

# Ranks in the compiled languages. They need a pool, so test_languages.py runs them.
add_executable(cpp_rank cpp_rank.cpp)
target_link_libraries(cpp_rank PRIVATE Tidepool::tidepool GTest::gmock)
foreach(rank forgetful_rank forking_rank losing_rank steps_rank)
  add_executable(${rank} ${rank}.cpp)
  target_link_libraries(${rank} PRIVATE Tidepool::tidepool)
endforeach()
if(TARGET tidepool_fortran)
  foreach(rank fortran_rank losing_fortran_rank steps_fortran_rank)
    add_executable(${rank} ${rank}.f90)
    target_link_libraries(${rank} PRIVATE Tidepool::fortran)
  endforeach()
endif()

add_executable(forging_rank forging_rank.cpp)
target_link_libraries(forging_rank PRIVATE tp_sharing)

add_executable(steps_c_rank steps_c_rank.c)
target_link_libraries(steps_c_rank PRIVATE Tidepool::tidepool)
