# libtidepool_fortran.a and tidepool.mod, which suit only the compiler that built them.
if(NOT CMAKE_Fortran_COMPILER_LOADED)
  return()
endif()

if(NOT DEFINED TIDEPOOL_FORTRAN_FAULT AND NOT CMAKE_CROSSCOMPILING)
  try_run(TIDEPOOL_FORTRAN_FAULT compiled SOURCES ${CMAKE_CURRENT_SOURCE_DIR}/compiler_check.f90)
  if(NOT compiled OR TIDEPOOL_FORTRAN_FAULT)
    message(WARNING "${CMAKE_Fortran_COMPILER} gives wrong values for state%z%re and state%z%im as arguments, "
      "in associate and in reshape, in any program. Write real(state%z) and aimag(state%z), or use gfortran 14 or later. "
      "See docs/writing-reference.md#arrays.")
  endif()
endif()

add_library(tidepool_fortran STATIC tidepool_c.f90 tidepool_blocks.f90 tidepool_fields.f90
  tidepool_attributes.f90 tidepool_steps.f90 tidepool.f90 tidepool_results_c.f90 tidepool_cells.f90
  tidepool_results.f90)
add_library(Tidepool::fortran ALIAS tidepool_fortran)
set(modules ${PROJECT_BINARY_DIR}/fortran)
file(MAKE_DIRECTORY ${modules})

# Fortran has no templates. So NAME.inc is made of one copy of NAME.inc.in for each mix of kinds.
macro(instantiate name)
  file(READ tidepool_${name}.inc.in template)
  string(CONFIGURE "${template}" instance @ONLY)
  string(APPEND ${name}_instances "${instance}\n")
endmacro()

# Each has the name of its procedures, its type in Fortran, and its type in the C interface.
set(kinds "real32 real(real32) FLOAT32" "real64 real(real64) FLOAT64" "int8 integer(int8) INT8"
  "int16 integer(int16) INT16" "int32 integer(int32) INT32" "int64 integer(int64) INT64"
  "complex complex(real32) COMPLEX64" "double_complex complex(real64) COMPLEX128" "bool logical(c_bool) BOOL"
  "logical logical BOOL")
foreach(kind ${kinds})
  separate_arguments(kind)
  list(POP_FRONT kind data data_type dtype)
  string(PREPEND dtype TIDEPOOL_)
  instantiate(locate)
  instantiate(read)
  instantiate(read_bindings)
  instantiate(step_values)
  instantiate(step_bindings)
  instantiate(rows_bindings)
  if(data MATCHES "32|64")
    instantiate(attribute)
  endif()
  if(data MATCHES 64)
    string(REPLACE 64 32 narrow_type ${data_type})
    instantiate(list)
  endif()
  foreach(start int32 int64)
    instantiate(send)
    instantiate(put)
    instantiate(bindings)
    instantiate(step_box)
    instantiate(series)
    instantiate(series_bindings)
  endforeach()
endforeach()

foreach(shape 32 64)
  foreach(origin 32 64)
    foreach(spacing 32 64)
      foreach(list origin spacing)
        set(${list}_optional "")
        set(if_${list} "")
        if(${${list}} EQUAL 64)
          set(${list}_optional ", optional")
          set(if_${list} "if (present(${list})) ")
        endif()
      endforeach()
      instantiate(field)
    endforeach()
  endforeach()
endforeach()

foreach(name locate list attribute send put bindings field step_box step_values step_bindings rows_bindings
    read read_bindings series series_bindings)
  file(CONFIGURE OUTPUT ${modules}/tidepool_${name}.inc CONTENT "${${name}_instances}" @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS tidepool_${name}.inc.in)
endforeach()

set_target_properties(tidepool_fortran PROPERTIES EXPORT_NAME fortran Fortran_MODULE_DIRECTORY ${modules}
  ARCHIVE_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
target_compile_options(tidepool_fortran PRIVATE "$<$<Fortran_COMPILER_ID:GNU>:-std=f2018;-frecursive>")
target_include_directories(tidepool_fortran PUBLIC $<BUILD_INTERFACE:${modules}>)
target_link_libraries(tidepool_fortran PUBLIC Tidepool::tidepool)
