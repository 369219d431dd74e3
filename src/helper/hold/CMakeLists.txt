tidepool_module(hold tp_ledger tp_place)
