tidepool_module(stage tp_hold tp_place)
