tidepool_test(local tp_local tp_daemon)
