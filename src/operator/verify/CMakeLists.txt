find_package(hwy REQUIRED)
tidepool_module(verify tp_load hwy::hwy)
