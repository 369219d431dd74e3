tidepool_test(async tp_async tp_net)
