tidepool_test(format tp_format)
