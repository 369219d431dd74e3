tidepool_module(format tp_base tp_codec)
