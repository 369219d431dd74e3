tidepool_module(pool tp_net)
