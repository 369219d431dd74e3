tidepool_test(publish tp_helper tp_publish tp_stage tp_reader Tidepool::tidepool)

set(simulation ${PROJECT_SOURCE_DIR}/tests/simulation)
file(GLOB fakes CONFIGURE_DEPENDS ${simulation}/fake/*.cpp)
target_sources(publish_test PRIVATE ${fakes})
target_include_directories(publish_test PRIVATE ${simulation})
