tidepool_module(usage tp_store)
