find_package(PNG REQUIRED)
pkg_check_modules(analysis_libraries REQUIRED IMPORTED_TARGET libhwy libzstd)

tidepool_module(analysis tp_store tp_format nlohmann_json::nlohmann_json)
file(GLOB sources CONFIGURE_DEPENDS features/*.cpp pictures/*.cpp plugins/*.cpp)
target_sources(tp_analysis PRIVATE ${sources})
target_include_directories(tp_analysis PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(tp_analysis PRIVATE PNG::PNG PkgConfig::analysis_libraries)

# For the host and for plug-ins: a sanitizer's shadow memory cannot live under the host's memory limit.
add_library(tp_plugin_api INTERFACE)
target_include_directories(tp_plugin_api INTERFACE ${PROJECT_SOURCE_DIR}/include)
target_compile_options(tp_plugin_api INTERFACE -fno-sanitize=all)
target_link_options(tp_plugin_api INTERFACE -fno-sanitize=all)

add_executable(tidepool-plugin-host host/main.cpp)
target_include_directories(tidepool-plugin-host PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(tidepool-plugin-host PRIVATE tp_plugin_api PkgConfig::sodium ${CMAKE_DL_LIBS})
add_dependencies(tp_analysis tidepool-plugin-host)

add_subdirectory(${PROJECT_SOURCE_DIR}/examples/plugin example_plugin)
