tidepool_module(analysis tp_store)
