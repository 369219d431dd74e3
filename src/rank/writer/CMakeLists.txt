find_package(hwy REQUIRED)
tidepool_module(writer tp_sharing tp_launch hwy::hwy)
