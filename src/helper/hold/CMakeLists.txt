tidepool_module(hold tp_ledger)
