tidepool_module(place tp_protocol)
