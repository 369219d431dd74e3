# libtidepool_fortran.a and tidepool.mod, which suit only the compiler that built them.
if(NOT CMAKE_Fortran_COMPILER_LOADED)
  return()
endif()
add_library(tidepool_fortran STATIC tidepool_c.f90 tidepool_blocks.f90 tidepool_fields.f90
  tidepool_attributes.f90 tidepool.f90)
add_library(Tidepool::fortran ALIAS tidepool_fortran)
set(modules ${PROJECT_BINARY_DIR}/fortran)
file(MAKE_DIRECTORY ${modules})
set_target_properties(tidepool_fortran PROPERTIES EXPORT_NAME fortran Fortran_MODULE_DIRECTORY ${modules}
  ARCHIVE_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
target_compile_options(tidepool_fortran PRIVATE "$<$<Fortran_COMPILER_ID:GNU>:-std=f2018;-frecursive>")
target_include_directories(tidepool_fortran PUBLIC $<BUILD_INTERFACE:${modules}>)
target_link_libraries(tidepool_fortran PUBLIC Tidepool::tidepool)
