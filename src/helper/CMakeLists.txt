tidepool_module(helper tp_protocol tp_store tp_analysis spdlog::spdlog)
