# Lays the package out in build/python, with its own copy of the library, as a wheel or the .deb holds it.
set(package ${PROJECT_BINARY_DIR}/python/tidepool)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} tidepool/*.py tidepool/py.typed)
set(outputs ${package}/libtidepool.so ${package}/tidepool-uplink)
foreach(source ${sources})
  add_custom_command(OUTPUT ${PROJECT_BINARY_DIR}/python/${source} DEPENDS ${source}
    COMMAND ${CMAKE_COMMAND} -E copy ${CMAKE_CURRENT_SOURCE_DIR}/${source} ${PROJECT_BINARY_DIR}/python/${source})
  list(APPEND outputs ${PROJECT_BINARY_DIR}/python/${source})
endforeach()
add_custom_command(OUTPUT ${package}/libtidepool.so DEPENDS tidepool_library
  COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_FILE:tidepool_library> ${package}/libtidepool.so)
add_custom_command(OUTPUT ${package}/tidepool-uplink DEPENDS tidepool-uplink
  COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_FILE:tidepool-uplink> ${package}/tidepool-uplink)

# The metadata through which xarray finds its "tidepool" engine.
set(metadata ${PROJECT_BINARY_DIR}/python/tidepool-${PROJECT_VERSION}.dist-info)
# A folder that was built for another release holds that one's too, which Python might read and a package would ship.
file(GLOB stale ${PROJECT_BINARY_DIR}/python/tidepool-*.dist-info)
list(REMOVE_ITEM stale ${metadata})
if(stale)
  file(REMOVE_RECURSE ${stale})
endif()
file(CONFIGURE OUTPUT ${metadata}/METADATA
  CONTENT "Metadata-Version: 2.1\nName: tidepool\nVersion: ${PROJECT_VERSION}\n")
configure_file(entry_points.txt ${metadata}/entry_points.txt COPYONLY)

add_custom_target(tidepool_python ALL DEPENDS ${outputs})
