tidepool_test(dashboard tp_dashboard)
