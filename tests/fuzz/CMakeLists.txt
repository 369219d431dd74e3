# Each *_fuzz.cpp is a libFuzzer target, which ./run in this folder builds with Clang and runs. Without the
# option they are only compiled, so that they keep up with the code.
option(TIDEPOOL_FUZZ "Link the fuzzers. Needs Clang, and fuzzer-no-link in TIDEPOOL_SANITIZE" OFF)

add_library(fuzz_support INTERFACE)
target_include_directories(fuzz_support INTERFACE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzz_support INTERFACE tp_format tp_codec tp_net tp_stage tp_migrate tp_publish tp_reader)

add_executable(fuzz_seeds seeds.cpp)
target_link_libraries(fuzz_seeds PRIVATE fuzz_support)

file(GLOB sources CONFIGURE_DEPENDS *_fuzz.cpp)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  if(TIDEPOOL_FUZZ)
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name} OBJECT ${source})
  endif()
  target_link_libraries(${name} PRIVATE fuzz_support)
endforeach()
target_sources(adios2_settings_fuzz PRIVATE ${PROJECT_SOURCE_DIR}/bindings/adios2/settings.cpp)
target_include_directories(adios2_settings_fuzz PRIVATE ${PROJECT_SOURCE_DIR}/bindings ${PROJECT_SOURCE_DIR}/include)
