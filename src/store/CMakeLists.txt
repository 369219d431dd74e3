find_package(pugixml REQUIRED)
tidepool_module(store tp_base tp_format)
target_link_libraries(tp_store PRIVATE PkgConfig::curl pugixml::pugixml)
