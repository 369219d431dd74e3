tidepool_test(load tp_verify)
