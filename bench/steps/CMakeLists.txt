# One rank of the scenarios in bench/suite/steps.py.
add_executable(steps_bench steps_bench.cpp)
target_link_libraries(steps_bench PRIVATE Tidepool::tidepool)
