add_library(io_shim MODULE rig/io_shim.c)
target_link_libraries(io_shim PRIVATE ${CMAKE_DL_LIBS})
set_target_properties(io_shim PROPERTIES C_VISIBILITY_PRESET default)
