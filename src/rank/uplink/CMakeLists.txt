tidepool_module(uplink tp_place)
