tidepool_test(scaling tp_scaling)
