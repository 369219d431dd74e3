tidepool_test(load tp_verify tp_publish)
