#include "front/cli/command.hpp"
#include "rank/sharing/uplink_process.hpp"

namespace tp::cli::uplink_command {
namespace {

struct Arguments {
  std::filesystem::path pool;
  double view_delay_s = 0;
};

Action define(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.group("");  // Not listed: only `generate` starts it.
  app.add_option("pool", arguments->pool)->required();
  app.add_option("--view-delay", arguments->view_delay_s);
  return [arguments] { return run_uplink_process(arguments->pool, from_seconds(arguments->view_delay_s)); };
}

const Command command(Audience::kOperators, "uplink", "Serve as the shared uplink of some generated ranks",
                      define);

}  // namespace
}  // namespace tp::cli::uplink_command
