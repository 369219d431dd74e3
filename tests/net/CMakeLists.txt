tidepool_test(net tp_net)

add_executable(transport_bench transport_bench.cpp)
target_link_libraries(transport_bench PRIVATE tp_net)
