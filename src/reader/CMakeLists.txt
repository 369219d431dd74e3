tidepool_module(reader tp_store nlohmann_json::nlohmann_json)
