tidepool_module(admin tp_setup tp_node nlohmann_json::nlohmann_json)
