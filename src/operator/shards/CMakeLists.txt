tidepool_module(shards tp_store)
