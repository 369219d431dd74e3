tidepool_test(disk tp_disk tp_net)
# The tests make syncs and writes fail.
target_link_options(disk_test PRIVATE LINKER:--wrap=fdatasync,--wrap=pwrite)

add_executable(journal_bench journal_bench.cpp)
target_link_libraries(journal_bench PRIVATE tp_disk tp_net)
