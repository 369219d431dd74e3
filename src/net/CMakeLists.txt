find_path(ASIO_INCLUDE_DIR asio/io_context.hpp REQUIRED)
tidepool_module(net tp_env PkgConfig::sodium)
target_include_directories(tp_net SYSTEM PRIVATE ${ASIO_INCLUDE_DIR})
