tidepool_module(disk tp_env)
