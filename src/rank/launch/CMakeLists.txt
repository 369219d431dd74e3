tidepool_module(launch tp_format tp_env)
