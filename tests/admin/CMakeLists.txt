tidepool_test(admin tp_admin tp_node)
