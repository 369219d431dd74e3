tidepool_test(relay tp_relay)

set(simulation ${PROJECT_SOURCE_DIR}/tests/simulation)
file(GLOB fakes CONFIGURE_DEPENDS ${simulation}/fake/*.cpp)
target_sources(relay_test PRIVATE ${fakes})
target_include_directories(relay_test PRIVATE ${simulation})
