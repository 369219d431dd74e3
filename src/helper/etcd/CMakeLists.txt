tidepool_module(etcd tp_async PkgConfig::curl PkgConfig::sodium nlohmann_json::nlohmann_json spdlog::spdlog)
