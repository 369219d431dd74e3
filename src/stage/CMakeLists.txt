tidepool_module(stage tp_ledger)
