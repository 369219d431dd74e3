tidepool_module(node tp_protocol tp_usage spdlog::spdlog)
