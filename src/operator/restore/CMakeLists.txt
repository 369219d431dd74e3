tidepool_module(restore tp_ledger tp_reader tp_usage)
