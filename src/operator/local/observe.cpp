#include "operator/local/local_pool.hpp"
#include "operator/local/pool_folder.hpp"
#include "operator/local/process.hpp"

namespace tp::local {

std::vector<int64_t> observe(const std::filesystem::path& dir, PoolStatus& status) {
  PoolFolder folder(dir);
  if (!folder.load_settings()) return {};
  for (HelperStatus& helper : status.helpers) {
    const std::filesystem::path home = helper.dir;
    if (home.parent_path() != folder.helper(1).parent_path() || helper.state == HelperState::kLost) continue;
    const std::optional<pid_t> pid = folder_holder(home);
    if (pid != helper.pid || is_paused(*pid)) helper.state = HelperState::kSilent;
  }
  std::vector<int64_t> etcd_pids;
  for (const std::filesystem::path& member : folder.etcd_folders()) {
    if (const std::optional<pid_t> pid = folder_holder(member)) etcd_pids.push_back(*pid);
  }
  return etcd_pids;
}

}  // namespace tp::local
