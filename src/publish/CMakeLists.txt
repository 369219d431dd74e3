tidepool_module(publish tp_stage tp_analysis)
