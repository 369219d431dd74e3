find_package(tomlplusplus REQUIRED)
tidepool_module(pool tp_net)
target_link_libraries(tp_pool PRIVATE tp_store tomlplusplus::tomlplusplus)
