tidepool_test(format tp_format)
target_compile_definitions(format_test PRIVATE STORED_FILES="${CMAKE_CURRENT_SOURCE_DIR}/stored")
