#include "operator/local/local_autoscaler.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "common/base/spawn.hpp"
#include "operator/local/launcher.hpp"
#include "operator/local/local_pool.hpp"
#include "operator/local/process.hpp"

namespace tp::local {

Result<> restart_autoscaler(const PoolFolder& folder) {
  stop_autoscaler(folder);
  if (!folder.settings.follows_load()) return {};
  const scaling::Limits& limits = folder.settings.limits;
  std::filesystem::create_directory(folder.autoscaler());
  return Launcher().launch(
      {{own_program(), "autoscale", folder.pool_file(), "--local", fmt::format("--min={}", limits.least),
        fmt::format("--max={}", limits.most), fmt::format("--target-stall={}", limits.stall_seconds),
        fmt::format("--hold={}", limits.hold_seconds)},
       folder.autoscaler(),
       folder.root(),
       folder.log("autoscale")});
}

void stop_autoscaler(const PoolFolder& folder) { kill_holders({folder.autoscaler()}); }

bool has_a_dead_process(const PoolFolder& folder) {
  return std::ranges::any_of(folder.process_folders(),
                             [](const std::filesystem::path& home) { return !folder_holder(home); });
}

Result<> revive(const std::filesystem::path& dir) {
  PoolFolder folder(dir);
  return folder.load_settings().and_then([&] { return follow_load(dir, folder.settings.helpers); });
}

}  // namespace tp::local
