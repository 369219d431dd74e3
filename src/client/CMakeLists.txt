tidepool_module(client tp_protocol)
