set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2")

# With paths relative to the checkout, a build in any clone (pip's, for one) reuses the objects of the others.
find_program(CCACHE ccache)
if(CCACHE AND "${CMAKE_CXX_COMPILER_LAUNCHER}" MATCHES "^(ccache)?$")
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} ${CCACHE})
endif()
add_compile_options("$<$<COMPILE_LANGUAGE:CXX>:-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=>")

# A fused multiply-add would let the decoder round differently from the encoder's check of the bound.
add_compile_options("$<$<COMPILE_LANGUAGE:C,CXX>:-Wall;-Wextra;-Wno-missing-field-initializers;-ffp-contract=off>")
# GCC 12 can read the first byte of a Result's value as if it were the error's code, and so miss a write to it. See
# journal/bugs/compiler-took-restarted-for-intact.md.
add_compile_options("$<$<COMPILE_LANG_AND_ID:CXX,GNU>:-fno-strict-aliasing>")
# GCC takes each file of a joined source for a header, where a coroutine with a local type would be suspect.
add_compile_options("$<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>")

set(TIDEPOOL_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")
if(TIDEPOOL_SANITIZE)
  add_compile_options(-fsanitize=${TIDEPOOL_SANITIZE} -fno-sanitize-recover=all -g1)
  # GCC takes far longer over instrumented code at -O2, and then warns falsely about its own library.
  add_compile_options("$<$<COMPILE_LANG_AND_ID:CXX,GNU>:-O1;-Wno-maybe-uninitialized>")
  add_link_options(-fsanitize=${TIDEPOOL_SANITIZE})
endif()
