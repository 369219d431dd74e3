tidepool_module(sharing tp_client tp_net tp_pool ${CMAKE_DL_LIBS})

# Ranks start it from beside the library that they have loaded.
add_executable(tidepool-uplink program/main.cpp)
set_target_properties(tidepool-uplink PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
target_link_libraries(tidepool-uplink PRIVATE tp_sharing)
