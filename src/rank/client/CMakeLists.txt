tidepool_module(client tp_uplink)
