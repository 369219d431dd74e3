find_package(CLI11 REQUIRED)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(simulate ${sources})
target_include_directories(simulate PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(simulate PRIVATE tp_helper tp_client CLI11::CLI11 Threads::Threads)

set(seeds 300)
if(TIDEPOOL_SANITIZE MATCHES thread)
  set(seeds 10)  # A seed runs in one thread.
endif()
add_test(NAME simulation.quick_share COMMAND simulate --seeds ${seeds} --jobs 2)
add_test(NAME simulation.crowded COMMAND simulate --seeds ${seeds} --jobs 2 --crowded)
add_test(NAME simulation.moved COMMAND simulate --seeds ${seeds} --jobs 2 --moved)
add_test(NAME simulation.seeds_replay COMMAND simulate --first 1000 --seeds 10 --jobs 2 --twice)
if(NOT TIDEPOOL_SANITIZE)  # A seed has hundreds or thousands of ranks.
  add_test(NAME simulation.burst COMMAND simulate --seeds 12 --jobs 2 --burst)
  add_test(NAME simulation.long_queue COMMAND simulate --first 10 --seeds 6 --jobs 2 --long-queue)
  add_test(NAME simulation.wide COMMAND simulate --seeds 12 --jobs 2 --wide)
  set_tests_properties(simulation.burst simulation.long_queue simulation.wide PROPERTIES LABELS unit TIMEOUT 600)
endif()
set_tests_properties(simulation.quick_share simulation.crowded simulation.moved simulation.seeds_replay
                     PROPERTIES LABELS unit TIMEOUT 600)
