#include "operator/local/pool_folder.hpp"

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>
#include <set>

#include "common/pool/private_file.hpp"

namespace tp::scaling {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Limits, least, most, stall_seconds, hold_seconds)
}  // namespace tp::scaling

namespace tp::local {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Settings, etcd_members, helpers, helper_options, ports, limits)

namespace fs = std::filesystem;

std::string helper_name(int number) { return fmt::format("h{:04}", number); }
std::string etcd_name(int number) { return fmt::format("etcd{}", number); }

PoolFolder::PoolFolder(const fs::path& path) : root_(fs::weakly_canonical(fs::absolute(path))) {
  if (!root_.has_filename() || (root_.filename() == "pool.toml" && fs::is_regular_file(root_)))
    root_ = root_.parent_path();
}

fs::path PoolFolder::helper(int number) const { return root_ / "helpers" / helper_name(number); }
fs::path PoolFolder::log(const std::string& name) const { return root_ / "logs" / (name + ".log"); }

std::vector<int> PoolFolder::helper_numbers() const {
  std::vector<int> numbers;
  std::error_code absent;
  for (const fs::directory_entry& entry : fs::directory_iterator(root_ / "helpers", absent)) {
    const std::string name = entry.path().filename();
    int number = 0;
    std::from_chars(name.data() + 1, name.data() + name.size(), number);
    if (number > 0 && name == helper_name(number)) numbers.push_back(number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

std::vector<fs::path> PoolFolder::etcd_folders() const {
  std::vector<fs::path> folders;
  for (int number = 1; number <= settings.etcd_members; ++number)
    folders.push_back(etcd_root() / etcd_name(number));
  return folders;
}

std::vector<fs::path> PoolFolder::helper_folders() const {
  std::vector<fs::path> folders;
  for (const int number : helper_numbers()) folders.push_back(helper(number));
  return folders;
}

std::vector<fs::path> PoolFolder::process_folders() const {
  std::vector<fs::path> folders = etcd_folders();
  std::ranges::copy(helper_folders(), std::back_inserter(folders));
  return folders;
}

bool PoolFolder::is_home(const fs::path& folder) const {
  return folder == autoscaler() || folder.parent_path() == etcd_root() ||
         folder.parent_path() == root_ / "helpers";
}

void PoolFolder::make_subfolders() const {
  for (const fs::path& folder : {tls(), etcd_root(), root_ / "helpers", root_ / "logs"}) {
    if (fs::create_directory(folder)) fs::permissions(folder, fs::perms::owner_all);
  }
}

Result<> PoolFolder::load_settings() {
  const fs::path file = settings_file();
  if (!fs::exists(file))
    return fail(Code::kNotFound, "{} is not the folder of a pool that `tidepool up` started", root_.string());
  const Result<std::string> text = read_small_file(file);
  if (!text) return fail(text.error());
  try {
    settings = nlohmann::json::parse(*text).get<Settings>();
    return {};
  } catch (const nlohmann::json::exception& error) {
    return fail(Code::kCorrupt, "{} is damaged: {}", file.string(), error.what());
  }
}

Result<> PoolFolder::save_settings() const {
  return write_private_file(settings_file(), nlohmann::json(settings).dump(1));
}

Result<> PoolFolder::assign_ports(const std::vector<std::string>& names) {
  std::set<uint16_t> assigned;
  for (const auto& [name, port] : settings.ports) assigned.insert(port);
  bool changed = false;
  for (const std::string& name : names) {
    if (settings.ports.contains(name) && ports_.keep(settings.ports[name])) continue;
    const Result<uint16_t> port = ports_.pick(assigned);
    if (!port) return fail(port.error());
    settings.ports[name] = *port;
    changed = true;
  }
  return changed ? save_settings() : Result<>();
}

Address PoolFolder::address(const std::string& name) const {
  return fmt::format("127.0.0.1:{}", settings.ports.at(name));
}

}  // namespace tp::local
