tidepool_module(relay tp_node)
