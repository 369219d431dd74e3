add_subdirectory(field)
tidepool_module(load tp_field tp_async tp_writer tp_pool tp_reader nlohmann_json::nlohmann_json)
