tidepool_module(disk tp_env tp_store spdlog::spdlog)
