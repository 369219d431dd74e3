tidepool_module(upkeep tp_reader tp_publish tp_relay)
