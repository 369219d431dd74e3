find_package(hwy REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
tidepool_module(codec tp_base)
target_link_libraries(tp_codec PRIVATE hwy::hwy PkgConfig::zstd)
# Also build for CPUs with a vector population count, which the histogram leans on.
target_compile_definitions(tp_codec PRIVATE HWY_WANT_AVX3_DL)
# GCC would make each vector constant anew in every step, from a general register.
if(CMAKE_CXX_COMPILER_ID STREQUAL GNU AND CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(wave_reader.cpp wave_writer.cpp PROPERTIES COMPILE_OPTIONS -mtune=amdfam10)
endif()
# These leave their plain loops to the compiler.
set_source_files_properties(decode.cpp encode.cpp levels.cpp mask.cpp modelled.cpp plateau.cpp tokens.cpp
  wave_chunk.cpp wave_history.cpp wave_tables.cpp wave_weights.cpp wide_codes.cpp
  PROPERTIES COMPILE_OPTIONS "-ftree-vectorize;-fno-math-errno")
