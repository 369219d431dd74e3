tidepool_test(helper tp_helper)
