tidepool_module(migrate tp_ledger tp_disk tp_admin)
