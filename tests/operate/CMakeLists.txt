tidepool_test(operate tp_dashboard tp_publish)
