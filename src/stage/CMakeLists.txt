tidepool_module(stage tp_hold)
