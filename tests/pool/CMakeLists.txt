tidepool_test(pool tp_pool)
