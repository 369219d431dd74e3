# Adds every folder that matches a pattern and has a CMakeLists.txt.
function(tidepool_add_subdirectories)
  foreach(pattern ${ARGN})
    file(GLOB lists CONFIGURE_DEPENDS ${pattern}/CMakeLists.txt)
    foreach(list ${lists})
      get_filename_component(folder ${list} DIRECTORY)
      add_subdirectory(${folder})
    endforeach()
  endforeach()
endfunction()

# tidepool_join_sources(TARGET): compiles its sources several at a time, since most of a file's time goes to its
# headers. So two files of a target must not use one name in their unnamed namespaces.
function(tidepool_join_sources target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ${TIDEPOOL_JOIN_SOURCES} UNITY_BUILD_BATCH_SIZE 10)
  get_target_property(sources ${target} SOURCES)
  foreach(source ${sources})
    file(STRINGS ${source} includes_itself REGEX "hwy/foreach_target.h")
    if(includes_itself)
      set_source_files_properties(${source} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
    endif()
  endforeach()
endfunction()

# tidepool_module(NAME DEPENDENCY...): the static library tp_NAME from this folder's sources.
function(tidepool_module name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.hpp)
  add_library(tp_${name} STATIC ${sources})
  set_target_properties(tp_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(tp_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(tp_${name} PUBLIC ${ARGN})
  tidepool_join_sources(tp_${name})
endfunction()

# tidepool_test(NAME DEPENDENCY...): the GoogleTest program NAME_test from this folder's *_test.cpp.
function(tidepool_test name)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  if(NOT name MATCHES "^(ledger|publish|writer)$")  # Their files use one name for different things.
    tidepool_join_sources(${name}_test)
  endif()
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST PROPERTIES LABELS unit TIMEOUT 600)
endfunction()
