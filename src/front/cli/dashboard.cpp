#include "operator/dashboard/dashboard.hpp"

#include "front/cli/command.hpp"
#include "helper/daemon/stop_signals.hpp"

namespace tp::cli::dashboard_command {
namespace {

void show_url(const std::string& url) {
  fmt::print("{}\n", url);
  std::fflush(stdout);
}

Action define(CLI::App& app) {
  auto options = std::make_shared<dashboard::Options>();
  app.add_option("DIR", options->pool_file, "The pool's folder, or its pool file")->required();
  app.add_option("--host", options->host, "The address to listen on")->capture_default_str();
  app.add_option("--port", options->port, "[any that is free]")->check(CLI::Range(0, 65535));
  app.add_option("--key-file", options->key_file, "Keep the dashboard's key here [a new key at each start]");
  app.add_option("--allow-host", options->allowed_hosts, "Another name under which browsers may reach it")
      ->allow_extra_args(false);
  app.add_option("--interval", options->interval_seconds, "Seconds between looks at the pool")
      ->check(CLI::Range(0.2, 3600.0))
      ->capture_default_str();
  return [options] {
    StopSignals::block();
    return dashboard::serve(*options, show_url, StopSignals::arrives_within);
  };
}

const Command command(Audience::kOperators, "dashboard", "Serve a read-only web page and Prometheus metrics",
                      define);

}  // namespace
}  // namespace tp::cli::dashboard_command
