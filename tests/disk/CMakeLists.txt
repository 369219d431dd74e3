tidepool_test(disk tp_disk tp_net)
# The tests make syncs and writes fail.
target_link_options(disk_test PRIVATE LINKER:--wrap=fdatasync,--wrap=pwrite,--wrap=pread)
