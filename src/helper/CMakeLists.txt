tidepool_module(helper tp_publish)
