find_package(PNG REQUIRED)
tidepool_test(analysis tp_analysis PNG::PNG)
target_compile_definitions(analysis_test PRIVATE PLUGIN_DIR="${PROJECT_BINARY_DIR}/test_plugins"
  EXAMPLE_DIR="${PROJECT_BINARY_DIR}/plugins")

add_library(faulty_plugin MODULE faulty_plugin.cpp)
target_link_libraries(faulty_plugin PRIVATE tp_plugin_api)
set_target_properties(faulty_plugin PROPERTIES
  PREFIX "" OUTPUT_NAME faulty LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_plugins)
add_dependencies(analysis_test faulty_plugin profile_plugin)
