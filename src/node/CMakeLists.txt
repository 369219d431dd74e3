tidepool_module(node tp_protocol tp_store spdlog::spdlog)
