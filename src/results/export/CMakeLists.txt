find_package(pugixml REQUIRED)
pkg_check_modules(export_zstd REQUIRED IMPORTED_TARGET libzstd)
tidepool_module(export tp_reader)
target_link_libraries(tp_export PRIVATE pugixml::pugixml PkgConfig::export_zstd)

pkg_check_modules(netcdf REQUIRED IMPORTED_TARGET netcdf hdf5 libisal)
add_library(tp_netcdf STATIC netcdf/header.cpp netcdf/netcdf.cpp)
target_link_libraries(tp_netcdf PUBLIC tp_export PRIVATE PkgConfig::netcdf)
