tidepool_module(reader tp_store tp_pool nlohmann_json::nlohmann_json)
