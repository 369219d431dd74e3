tidepool_test(ledger tp_ledger)

file(GLOB fakes CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/simulation/fake/*.cpp)
target_sources(ledger_test PRIVATE ${fakes})
target_include_directories(ledger_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/simulation)
