tidepool_module(admin tp_protocol tp_pool tp_etcd tp_store nlohmann_json::nlohmann_json)
