# The tests build the examples against an installed Tidepool. This target only tells clang-tidy their flags.
pkg_check_modules(openmpi QUIET IMPORTED_TARGET ompi-c)
if(openmpi_FOUND)
  add_library(examples_to_lint OBJECT EXCLUDE_FROM_ALL
    ${PROJECT_SOURCE_DIR}/examples/heat/heat.cpp ${PROJECT_SOURCE_DIR}/examples/minimal/minimal.c)
  target_compile_definitions(examples_to_lint PRIVATE OMPI_SKIP_MPICXX)
  target_link_libraries(examples_to_lint PRIVATE Tidepool::tidepool PkgConfig::openmpi)
endif()
