find_package(hwy REQUIRED)
tidepool_module(reader tp_store tp_pool nlohmann_json::nlohmann_json hwy::hwy)
