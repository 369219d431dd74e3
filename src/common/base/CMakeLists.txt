tidepool_module(base fmt::fmt tl::expected PkgConfig::xxhash Threads::Threads)
target_compile_definitions(tp_base PUBLIC MSGPACK_NO_BOOST)
