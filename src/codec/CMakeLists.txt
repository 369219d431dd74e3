tidepool_module(codec tp_base)
