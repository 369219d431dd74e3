find_package(hwy REQUIRED)
tidepool_test(codec tp_codec hwy::hwy)
target_compile_definitions(codec_test PRIVATE STORED_CHUNKS="${CMAKE_CURRENT_SOURCE_DIR}/stored")
