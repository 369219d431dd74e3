find_path(ASIO_INCLUDE_DIR asio/io_context.hpp REQUIRED)
tidepool_module(net tp_env PkgConfig::sodium)
target_include_directories(tp_net SYSTEM PRIVATE ${ASIO_INCLUDE_DIR})
# Asio 1.22 picks its allocator by what was included before it, so one file could free another's memory wrongly.
target_compile_definitions(tp_net PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
