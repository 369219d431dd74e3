find_package(OpenSSL REQUIRED)
tidepool_module(local tp_admin tp_scaling tp_migrate)
target_link_libraries(tp_local PRIVATE OpenSSL::Crypto nlohmann_json::nlohmann_json)
