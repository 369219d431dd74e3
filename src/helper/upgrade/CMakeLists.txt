tidepool_module(upgrade tp_ledger tp_reader)
