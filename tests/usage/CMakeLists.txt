tidepool_test(usage tp_usage)
target_compile_definitions(usage_test PRIVATE STORED_FILES="${PROJECT_SOURCE_DIR}/tests/format/stored")
