# Plain ADIOS2 programs, which know nothing of Tidepool.
if(TARGET adios2_api)
  foreach(program write_all dump restart)
    add_executable(adios2_${program} ${program}.cpp)
    target_link_libraries(adios2_${program} PRIVATE adios2_api)
    # They run with the newer C++ library that ADIOS2 came with.
    target_link_options(adios2_${program} PRIVATE LINKER:--allow-shlib-undefined)
  endforeach()
endif()
