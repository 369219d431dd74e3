tidepool_test(store tp_store tp_shards)
target_sources(store_test PRIVATE scripted_server.cpp)

# The same contract again, with S3 among the kinds of store.
add_test(NAME StoreContract.AgainstAnS3Server
         COMMAND /usr/bin/python3 -m support.s3 $<TARGET_FILE:store_test> --gtest_filter=*/s3*
         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}/tests)
set_tests_properties(StoreContract.AgainstAnS3Server PROPERTIES LABELS unit TIMEOUT 600 SKIP_RETURN_CODE 77)

add_library(nfs_names MODULE nfs_names.c)
set_target_properties(nfs_names PROPERTIES C_VISIBILITY_PRESET default)
