# libtidepool.so. Programs link it as Tidepool::tidepool, here as after find_package(Tidepool).
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(tidepool_library SHARED ${sources})
add_library(Tidepool::tidepool ALIAS tidepool_library)
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(tidepool_library PROPERTIES
  OUTPUT_NAME tidepool EXPORT_NAME tidepool LINK_DEPENDS ${exports}
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR})
target_include_directories(tidepool_library PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_compile_definitions(tidepool_library PRIVATE TIDEPOOL_VERSION="${PROJECT_VERSION}")
target_link_options(tidepool_library PRIVATE LINKER:--version-script=${exports} LINKER:--no-undefined)
# Its threads and its exit handler would outlive a dlclose.
target_link_options(tidepool_library PRIVATE LINKER:-z,nodelete)
target_link_libraries(tidepool_library PRIVATE tp_reader tp_writer)
add_dependencies(tidepool_library tidepool-uplink)
tidepool_join_sources(tidepool_library)
