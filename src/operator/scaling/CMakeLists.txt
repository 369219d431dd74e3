tidepool_module(scaling tp_admin spdlog::spdlog)
