find_package(hwy REQUIRED)
tidepool_module(writer tp_sharing hwy::hwy)
