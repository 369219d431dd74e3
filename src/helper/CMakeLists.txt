tidepool_module(helper tp_publish tp_stage tp_relay)
