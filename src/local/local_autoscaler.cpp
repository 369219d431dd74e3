#include "local/local_autoscaler.hpp"

#include <fmt/format.h>

#include "local/launcher.hpp"
#include "local/process.hpp"

namespace tp::local {

Result<> restart_autoscaler(const PoolFolder& folder) {
  stop_autoscaler(folder);
  if (!folder.settings.follows_load()) return {};
  const scaling::Limits& limits = folder.settings.limits;
  std::filesystem::create_directory(folder.autoscaler());
  return Launcher().launch(
      {{std::filesystem::read_symlink("/proc/self/exe"), "autoscale", folder.pool_file(), "--local",
        fmt::format("--min={}", limits.least), fmt::format("--max={}", limits.most),
        fmt::format("--target-stall={}", limits.stall_seconds),
        fmt::format("--hold={}", limits.hold_seconds)},
       folder.autoscaler(),
       folder.root(),
       folder.log("autoscale")});
}

void stop_autoscaler(const PoolFolder& folder) { kill_holders({folder.autoscaler()}); }

}  // namespace tp::local
