tidepool_test(reader tp_export tp_node Tidepool::tidepool)

# Writes the store that the Python tests of this folder read.
add_executable(sample_store sample_store.cpp)
target_link_libraries(sample_store PRIVATE tp_reader)
