cmake_minimum_required(VERSION 3.25)
project(Tidepool VERSION 0.1.0 LANGUAGES C CXX)

option(TIDEPOOL_TESTS "Build the tests and benchmarks" ON)
include(cmake/Toolchain.cmake)
include(cmake/Dependencies.cmake)
include(cmake/Targets.cmake)

tidepool_add_subdirectories(src/* bindings/*)
if(TIDEPOOL_TESTS)
  enable_testing()
  tidepool_add_subdirectories(tests/* bench bench/*)
endif()
