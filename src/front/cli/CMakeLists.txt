find_package(CLI11 REQUIRED)

# What tidepool shares with tidepool-netcdf: see netcdf_program.hpp.
set(shared main.cpp decimal.cpp export.cpp results_options.cpp)
add_library(tp_cli OBJECT ${shared})
target_compile_definitions(tp_cli PUBLIC TIDEPOOL_VERSION="${PROJECT_VERSION}")
target_link_libraries(tp_cli PUBLIC CLI11::CLI11 tp_export)
tidepool_join_sources(tp_cli)

add_executable(tidepool-netcdf netcdf/linked.cpp)
target_link_libraries(tidepool-netcdf PRIVATE tp_cli tp_netcdf)

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
list(REMOVE_ITEM sources ${shared})
add_executable(tidepool ${sources})
add_dependencies(tidepool tidepool-netcdf)
target_link_libraries(tidepool PRIVATE tp_cli
  tp_base
  tp_export
  tp_local
  tp_restore
  tp_shards
  tp_daemon
  tp_verify
  tp_dashboard
  tp_writer
)
tidepool_join_sources(tidepool)
