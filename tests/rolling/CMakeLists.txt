file(GLOB_RECURSE headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.hpp)
set(list ${CMAKE_CURRENT_BINARY_DIR}/all_messages.hpp)
set(lister ${CMAKE_CURRENT_SOURCE_DIR}/list_messages.py)
# Also at once, for tools that read the sources without building them.
execute_process(COMMAND ${lister} ${list} COMMAND_ERROR_IS_FATAL ANY)
add_custom_command(OUTPUT ${list} COMMAND ${lister} ${list} DEPENDS ${lister} ${headers})

tidepool_test(rolling tp_daemon tp_uplink)
target_sources(rolling_test PRIVATE ${list})
target_include_directories(rolling_test PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_compile_definitions(rolling_test PRIVATE RECORDED_MESSAGES="${CMAKE_CURRENT_SOURCE_DIR}/messages.txt")
