tidepool_module(etcd tp_env PkgConfig::curl nlohmann_json::nlohmann_json spdlog::spdlog)
