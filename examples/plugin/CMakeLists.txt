cmake_minimum_required(VERSION 3.16)
if(NOT TARGET tp_plugin_api)  # By itself. A plug-in takes Tidepool's header, and none of its libraries.
  project(Profile LANGUAGES C)
  find_package(Tidepool REQUIRED)
  add_library(tp_plugin_api INTERFACE)
  target_include_directories(tp_plugin_api INTERFACE
    $<TARGET_PROPERTY:Tidepool::tidepool,INTERFACE_INCLUDE_DIRECTORIES>)
endif()

add_library(profile_plugin MODULE profile.c)
target_link_libraries(profile_plugin PRIVATE tp_plugin_api m)
set_target_properties(profile_plugin PROPERTIES
  PREFIX "" OUTPUT_NAME profile LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/plugins)
