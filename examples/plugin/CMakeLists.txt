add_library(profile_plugin MODULE profile.c)
target_link_libraries(profile_plugin PRIVATE tp_plugin_api m)
set_target_properties(profile_plugin PROPERTIES
  PREFIX "" OUTPUT_NAME profile LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/plugins)
