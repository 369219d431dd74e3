// A read-only web page and Prometheus metrics for one pool. The pool is asked at a fixed pace, however many
// browsers look.
#pragma once

#include <filesystem>

#include "operator/scaling/follower.hpp"

namespace tp::dashboard {

struct Options {
  std::filesystem::path pool_file;
  std::string host = "127.0.0.1";
  int port = 0;
  std::filesystem::path key_file;
  std::vector<std::string> allowed_hosts;
  double interval_seconds = 2;
};

// Calls `on_serving` with the page's address, key included, and returns when it is time to stop.
Result<> serve(const Options& options, const std::function<void(const std::string& url)>& on_serving,
               const scaling::StopsWithin& stops_within);

}  // namespace tp::dashboard
