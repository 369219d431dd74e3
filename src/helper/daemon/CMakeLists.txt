tidepool_module(daemon tp_helper tp_upkeep tp_upgrade tp_setup spdlog::spdlog)
