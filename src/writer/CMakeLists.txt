find_package(hwy REQUIRED)
tidepool_module(writer tp_client tp_net tp_pool hwy::hwy)
