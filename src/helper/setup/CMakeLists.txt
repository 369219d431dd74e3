tidepool_module(setup tp_protocol tp_pool tp_etcd tp_disk tp_ledger)
