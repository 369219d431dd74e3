pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
tidepool_module(dashboard tp_scaling tp_reader)
target_link_libraries(tp_dashboard PRIVATE PkgConfig::httplib)

# The page's files are compiled into the program, as string literals.
file(GLOB page_files CONFIGURE_DEPENDS page/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${page_files})
foreach(file ${page_files})
  get_filename_component(name ${file} NAME)
  file(READ ${file} text)
  string(APPEND page_entries "{\"${name}\", R\"page_file(${text})page_file\"},\n")
endforeach()
file(CONFIGURE OUTPUT page_files.inc CONTENT "@page_entries@" @ONLY)
target_include_directories(tp_dashboard PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
