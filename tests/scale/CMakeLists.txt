set(simulation ${PROJECT_SOURCE_DIR}/tests/simulation)
file(GLOB fakes CONFIGURE_DEPENDS ${simulation}/fake/*.cpp)
add_library(counted_pool STATIC counted_pool.cpp counted_job.cpp ${fakes})
target_include_directories(counted_pool PUBLIC ${simulation} ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(counted_pool PUBLIC tp_helper tp_client)
tidepool_join_sources(counted_pool)

tidepool_test(scale counted_pool)
