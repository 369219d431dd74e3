tidepool_test(migrate tp_migrate)
