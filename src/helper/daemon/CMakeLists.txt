tidepool_module(daemon tp_helper tp_upkeep tp_setup spdlog::spdlog)
