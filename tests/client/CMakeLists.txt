# Ranks in the compiled languages. They need a pool, so test_languages.py runs them.
add_executable(cpp_rank cpp_rank.cpp)
target_link_libraries(cpp_rank PRIVATE Tidepool::tidepool GTest::gmock)
add_executable(forgetful_rank forgetful_rank.cpp)
target_link_libraries(forgetful_rank PRIVATE Tidepool::tidepool)
if(TARGET tidepool_fortran)
  add_executable(fortran_rank fortran_rank.f90)
  target_link_libraries(fortran_rank PRIVATE Tidepool::fortran)
endif()
