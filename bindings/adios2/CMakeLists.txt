# libtidepool_adios2.so, an engine that ADIOS2 loads. ADIOS2's own CMake package is not used, since it needs the
# MPI that ADIOS2 was built with, and one engine serves builds with any MPI or none.
set(ADIOS2_ROOT "$ENV{ADIOS2_ROOT}" CACHE PATH "Where ADIOS2 2.12 is installed")
find_path(ADIOS2_PREFIX include/adios2/plugin/PluginEngineInterface.h
  HINTS ${ADIOS2_ROOT} ${PROJECT_SOURCE_DIR}/.cache/adios2 ENV CONDA_PREFIX NO_CACHE)
foreach(part core cxx)
  find_library(adios2_${part} libadios2_${part}.so.2.12 HINTS ${ADIOS2_PREFIX} PATH_SUFFIXES lib lib64 NO_CACHE)
endforeach()
if(ADIOS2_PREFIX)
  file(STRINGS ${ADIOS2_PREFIX}/include/adios2/common/ADIOSConfig.h for_gpus
    REGEX "^#define ADIOS2_HAVE_(KOKKOS|GPU_SUPPORT)$")
endif()
if(NOT ADIOS2_PREFIX OR NOT adios2_core OR NOT adios2_cxx OR for_gpus)
  if(ADIOS2_ROOT)
    message(WARNING "The ADIOS2 engine is left out: ${ADIOS2_ROOT} has no shared ADIOS2 2.12 without GPU support")
  endif()
  return()
elseif(TIDEPOOL_SANITIZE AND NOT ADIOS2_ROOT)  # Other people's programs lack the sanitizer's runtime.
  return()
endif()

# Nothing else in ADIOS2's prefix is searched, since it may hold other versions of our own dependencies.
file(MAKE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/include)
foreach(entry adios2 adios2.h)
  file(CREATE_LINK ${ADIOS2_PREFIX}/include/${entry} ${CMAKE_CURRENT_BINARY_DIR}/include/${entry} SYMBOLIC)
endforeach()
add_library(adios2_api INTERFACE)
target_include_directories(adios2_api SYSTEM INTERFACE ${CMAKE_CURRENT_BINARY_DIR}/include)
target_link_libraries(adios2_api INTERFACE -Wl,${adios2_cxx} -Wl,${adios2_core})

include(GNUInstallDirs)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(tidepool_adios2 MODULE ${sources})
target_link_libraries(tidepool_adios2 PRIVATE Tidepool::tidepool tp_format nlohmann_json::nlohmann_json adios2_api)
# ADIOS2 unloads its plug-ins at exit, while engines may still be open.
target_link_options(tidepool_adios2 PRIVATE LINKER:-z,nodelete LINKER:--no-undefined)
# With the old kind of search path, ADIOS2's libraries are found where the program that loads the engine has them.
target_link_options(tidepool_adios2 PRIVATE LINKER:--disable-new-dtags)
set_target_properties(tidepool_adios2 PROPERTIES INSTALL_RPATH $ORIGIN BUILD_WITH_INSTALL_RPATH ON)
tidepool_join_sources(tidepool_adios2)
install(TARGETS tidepool_adios2 DESTINATION ${CMAKE_INSTALL_LIBDIR})

# dpkg must find ADIOS2's libraries, to see that they are of no package.
foreach(part core cxx)
  file(CREATE_LINK ${adios2_${part}} ${CMAKE_CURRENT_BINARY_DIR}/libadios2_${part}.so.2.12 SYMBOLIC)
endforeach()
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS_PRIVATE_DIRS ${CMAKE_CURRENT_BINARY_DIR} CACHE INTERNAL "")
