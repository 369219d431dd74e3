tidepool_module(env tp_base)
