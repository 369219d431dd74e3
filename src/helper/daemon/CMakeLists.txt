tidepool_module(daemon tp_helper tp_upkeep tp_local tp_disk spdlog::spdlog)
