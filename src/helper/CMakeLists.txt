tidepool_module(helper tp_publish tp_relay)
