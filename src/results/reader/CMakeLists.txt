find_package(hwy REQUIRED)
tidepool_module(reader tp_store tp_pool tp_async nlohmann_json::nlohmann_json hwy::hwy)
