tidepool_module(publish tp_hold tp_analysis)
