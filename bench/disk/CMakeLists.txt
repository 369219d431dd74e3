add_executable(journal_bench journal_bench.cpp)
target_link_libraries(journal_bench PRIVATE tp_disk tp_net)
