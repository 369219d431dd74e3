tidepool_test(ledger tp_ledger)
