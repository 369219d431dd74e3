tidepool_test(hold tp_hold)
