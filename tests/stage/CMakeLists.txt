tidepool_test(stage tp_stage)
