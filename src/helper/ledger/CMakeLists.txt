tidepool_module(ledger tp_node)
