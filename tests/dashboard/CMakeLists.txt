tidepool_test(dashboard tp_dashboard tp_node)
