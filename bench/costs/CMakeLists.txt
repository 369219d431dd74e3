add_executable(bench_ranks ranks.c)
target_link_libraries(bench_ranks PRIVATE Tidepool::tidepool)
# As a RUNPATH, so that LD_LIBRARY_PATH can give it the library of another build.
target_link_options(bench_ranks PRIVATE LINKER:--enable-new-dtags)
add_dependencies(bench_ranks bench_field tidepool tidepool_python)
