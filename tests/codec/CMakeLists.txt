find_package(hwy REQUIRED)
tidepool_test(codec tp_codec hwy::hwy)
