find_package(CLI11 REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(tidepool ${sources})
target_compile_definitions(tidepool PRIVATE TIDEPOOL_VERSION="${PROJECT_VERSION}")
target_link_libraries(tidepool PRIVATE CLI11::CLI11
  tp_base
  tp_export
  tp_local
  tp_daemon
  tp_verify
  tp_dashboard
  tp_writer
)
tidepool_join_sources(tidepool)
