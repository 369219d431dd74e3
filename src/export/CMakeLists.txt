find_package(pugixml REQUIRED)
pkg_check_modules(export_zstd REQUIRED IMPORTED_TARGET libzstd)
tidepool_module(export tp_reader)
target_link_libraries(tp_export PRIVATE pugixml::pugixml PkgConfig::export_zstd)
