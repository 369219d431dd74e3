tidepool_test(etcd tp_etcd tp_net)
