tidepool_test(helper tp_helper tp_net)
