tidepool_test(admin tp_admin)
