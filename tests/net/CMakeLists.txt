tidepool_test(net tp_net)
