pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
tidepool_module(format tp_base tp_codec tp_expression)
target_link_libraries(tp_format PRIVATE PkgConfig::isal)
