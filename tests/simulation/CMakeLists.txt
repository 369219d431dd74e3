find_package(CLI11 REQUIRED)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_executable(simulate ${sources})
target_include_directories(simulate PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(simulate PRIVATE tp_helper tp_client tp_reader tp_restore CLI11::CLI11 Threads::Threads)
tidepool_join_sources(simulate)

# These are the longest tests, so on a large machine they would end alone.
cmake_host_system_information(RESULT cores QUERY NUMBER_OF_LOGICAL_CORES)
math(EXPR jobs "2 + ${cores} / 8")
set(hang_s 600)  # Their own limits are in simulated time.
if(TIDEPOOL_SANITIZE)
  set(hang_s 2400)  # Under ASan, one takes up to half an hour of CPU.
endif()
set(seeds 300)
if(TIDEPOOL_SANITIZE MATCHES thread)
  set(seeds 10)  # A seed runs in one thread.
endif()
add_test(NAME simulation.quick_share COMMAND simulate --seeds ${seeds} --jobs ${jobs})
add_test(NAME simulation.crowded COMMAND simulate --seeds ${seeds} --jobs ${jobs} --crowded)
add_test(NAME simulation.striped COMMAND simulate --seeds ${seeds} --jobs ${jobs} --striped)
add_test(NAME simulation.whole COMMAND simulate --seeds ${seeds} --jobs ${jobs} --whole)
add_test(NAME simulation.two_failures COMMAND simulate --seeds 40 --jobs ${jobs} --failures 2)
add_test(NAME simulation.moved COMMAND simulate --seeds ${seeds} --jobs ${jobs} --moved)
add_test(NAME simulation.restores COMMAND simulate --seeds ${seeds} --jobs ${jobs} --restores)
add_test(NAME simulation.histories COMMAND simulate --seeds ${seeds} --jobs ${jobs} --histories)
add_test(NAME simulation.etcd_outage COMMAND simulate --seeds ${seeds} --jobs ${jobs} --etcd-outage)
add_test(NAME simulation.blackout COMMAND simulate --seeds ${seeds} --jobs ${jobs} --blackout)
add_test(NAME simulation.rivals COMMAND simulate --seeds ${seeds} --jobs ${jobs} --rivals)
add_test(NAME simulation.refill COMMAND simulate --seeds ${seeds} --jobs ${jobs} --refill)
add_test(NAME simulation.seeds_replay COMMAND simulate --first 1000 --seeds 10 --jobs ${jobs} --twice)
foreach(plot idle take-overs restored hung-domain full-store swings lost-stripe slow-domain no-quorum dark forgotten duels slow-mount ill-shards mended-disk)
  string(REPLACE - _ name simulation.${plot})
  add_test(NAME ${name} COMMAND simulate --seeds 10 --jobs ${jobs} --${plot})
  set_tests_properties(${name} PROPERTIES LABELS unit TIMEOUT ${hang_s})
endforeach()
if(NOT TIDEPOOL_SANITIZE)  # A seed has hundreds or thousands of ranks.
  foreach(plot burst long-queue shrink hog lost-uplink wide wide-private lost-domain resends starved-pool)
    string(REPLACE - _ name simulation.${plot})
    add_test(NAME ${name} COMMAND simulate --seeds 12 --jobs ${jobs} --${plot})
    set_tests_properties(${name} PROPERTIES LABELS unit TIMEOUT ${hang_s})
  endforeach()
  foreach(seed 806 979 1006)  # These once ended in doubt.
    add_test(NAME simulation.wide_${seed} COMMAND simulate --first ${seed} --wide)
    add_test(NAME simulation.wide_private_${seed} COMMAND simulate --first ${seed} --wide-private)
    set_tests_properties(simulation.wide_${seed} simulation.wide_private_${seed} PROPERTIES LABELS unit TIMEOUT ${hang_s})
  endforeach()
  # An open bug: at least one of the seeds must fail by that check, at most so many, and none by another.
  function(expect_failure name check most)
    add_test(NAME simulation.${name} COMMAND sh -c
      "\"$0\" \"$@\" | awk '1 { print } /FAILED/ { n += $4 == \"${check}:\" ? 1 : 1000 } / seeds from / { ran = 1 } END { exit !ran || n < 1 || n > ${most} }'"
      $<TARGET_FILE:simulate> --jobs ${jobs} --most-failures 1000 ${ARGN})
    set_tests_properties(simulation.${name} PROPERTIES LABELS unit TIMEOUT ${hang_s})
  endfunction()
  expect_failure(jam one_fault_leaves_no_doubt 3 --seeds 3 --dense-jam)
  expect_failure(long_tail fault_adds_under_two_seconds 9 --seeds 10 --long-tail)
  expect_failure(full_link fault_adds_under_two_seconds 20 --seeds 200 --full-link)
  expect_failure(starved_ranks send_is_answered_in_two_seconds 2 --seeds 2 --starved-ranks)
  # Each listed seed, since it may lie beyond every sweep.
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS expected_failures.txt)
  file(STRINGS expected_failures.txt listed)
  foreach(line IN LISTS listed)
    string(REGEX MATCH "^([a-z-]+) seed ([0-9]+) FAILED ([a-z_0-9]+)$" words "${line}")
    string(REPLACE - _ name ${CMAKE_MATCH_1}_${CMAKE_MATCH_2})
    expect_failure(${name} ${CMAKE_MATCH_3} 1 --first ${CMAKE_MATCH_2} --${CMAKE_MATCH_1})
  endforeach()
  # The same for a bug whose seeds are dear or rare: the sweep ends at the first that fails.
  function(expect_first_failure name checks)
    add_test(NAME simulation.${name} COMMAND simulate --jobs 2 --most-failures 1 ${ARGN})
    set_tests_properties(simulation.${name} PROPERTIES
                         LABELS unit TIMEOUT ${hang_s} PASS_REGULAR_EXPRESSION "FAILED (${checks}):")
  endfunction()
  expect_first_failure(peak_unkept "stall_is_under_two_seconds|one_fault_leaves_no_doubt" --seeds 24 --peak-unkept)
  add_test(NAME simulation.resends_for_two COMMAND simulate --seeds 40 --jobs ${jobs} --resends --failures 2)
  set_tests_properties(simulation.resends_for_two PROPERTIES LABELS unit TIMEOUT ${hang_s})
  # Without the slow start of private uplinks, one seed in three would end in doubt.
  add_test(NAME simulation.slow_start COMMAND simulate --seeds 20 --jobs ${jobs} --jam)
  set_tests_properties(simulation.slow_start PROPERTIES LABELS unit TIMEOUT ${hang_s})
  add_test(NAME simulation.peak COMMAND simulate --seeds 4 --jobs ${jobs} --peak)
  set_tests_properties(simulation.peak PROPERTIES LABELS unit TIMEOUT ${hang_s})
  add_test(NAME simulation.herd COMMAND simulate --seeds 2 --jobs 2 --herd)
  set_tests_properties(simulation.herd PROPERTIES LABELS unit TIMEOUT ${hang_s})
endif()
set_tests_properties(simulation.quick_share simulation.crowded simulation.striped simulation.moved simulation.restores
                     simulation.etcd_outage simulation.blackout simulation.rivals simulation.refill simulation.seeds_replay
                     simulation.whole simulation.two_failures simulation.histories
                     PROPERTIES LABELS unit TIMEOUT ${hang_s})
