tidepool_module(async tp_env)
