tidepool_test(usage tp_usage)
target_compile_definitions(usage_test PRIVATE STORED_FILES="${PROJECT_SOURCE_DIR}/tests/format/stored")

add_library(failing_accounts MODULE failing_accounts.c)
target_link_libraries(failing_accounts PRIVATE ${CMAKE_DL_LIBS})
set_target_properties(failing_accounts PROPERTIES C_VISIBILITY_PRESET default)
