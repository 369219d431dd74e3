tidepool_module(store tp_base tp_format)
