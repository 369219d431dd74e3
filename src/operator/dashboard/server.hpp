// The HTTP side of the dashboard. Only the page's own files, which hold no data, are served without the key.
#pragma once

#include <functional>

#include "operator/dashboard/guard.hpp"
#include "results/reader/reader.hpp"

namespace tp::dashboard {

// All are called on the server's threads.
struct Sources {
  std::function<std::string()> pool_json;
  std::function<std::string()> metrics_text;
  std::function<std::string()> usage_json;
  std::function<Result<Reader>()> results;
};

class Server {
 public:
  Server(Guard guard, Sources sources);
  // Waits for the requests in hand.
  ~Server();

  // Serves on other threads from now on, and returns the port. Port 0 is any that is free.
  Result<int> start(const std::string& host, int port);

 private:
  class Routes;
  std::unique_ptr<Routes> routes_;
};

}  // namespace tp::dashboard
