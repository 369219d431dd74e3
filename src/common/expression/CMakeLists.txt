find_package(pegtl REQUIRED)
pkg_check_modules(expression_libraries REQUIRED IMPORTED_TARGET libhwy)

tidepool_module(expression tp_base)
target_link_libraries(tp_expression PRIVATE taocpp::pegtl PkgConfig::expression_libraries)
