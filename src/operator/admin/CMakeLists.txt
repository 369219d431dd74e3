tidepool_module(admin tp_setup nlohmann_json::nlohmann_json)
