# One rank of the scenarios in bench/suite/steps.py.
add_executable(steps_bench steps_bench.cpp)
target_link_libraries(steps_bench PRIVATE Tidepool::tidepool)

# All writers of those in bench/suite/step_limits.py.
add_executable(limits_bench limits_bench.cpp)
target_link_libraries(limits_bench PRIVATE Tidepool::tidepool)
