// The real Kv, over etcd's v3 JSON gateway.
#pragma once

#include <memory>

#include "common/env/kv.hpp"
#include "common/env/loop.hpp"

namespace tp {

struct EtcdConfig {
  std::vector<std::string> endpoints;  // URLs.
  std::string prefix = "/tidepool/";
  std::string ca_file;  // PEM files, for https endpoints.
  std::string cert_file;
  std::string key_file;
  std::string user;  // For an etcd with authentication on.
  std::string password_file;
  // Runs once if etcd has been emptied or restored under this client. Its watch then brings nothing more.
  std::function<void()> on_gone_back;
};

// Returns at once, and connects in the background. `loop.post()` must be thread-safe.
std::unique_ptr<Kv> open_etcd(Loop& loop, EtcdConfig config);

}  // namespace tp
