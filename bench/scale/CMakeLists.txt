find_package(CLI11 REQUIRED)
add_executable(scale_counts scale_counts.cpp)
target_link_libraries(scale_counts PRIVATE counted_pool CLI11::CLI11)
