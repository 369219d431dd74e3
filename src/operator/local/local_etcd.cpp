#include "operator/local/local_etcd.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <sstream>

#include "common/pool/private_file.hpp"
#include "operator/admin/services.hpp"
#include "operator/local/launcher.hpp"
#include "operator/local/process.hpp"

namespace tp::local {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxMemberStarts = 3;  // Another process may take a port between the look and the start.
constexpr Duration kStartLimit = 60s;

Result<std::string> find_etcd() {
  const char* path = std::getenv("PATH");
  std::istringstream folders(path != nullptr ? path : "/usr/bin");
  for (std::string folder; std::getline(folders, folder, ':');) {
    const fs::path program = fs::absolute(fs::path(folder) / "etcd");
    if (access(program.c_str(), X_OK) == 0 && fs::is_regular_file(program)) return program.string();
  }
  return fail(Code::kNotFound, "there is no etcd on the PATH; Debian's package is etcd-server");
}

// Settings meant for another etcd would override, or clash with, those of the pool's own. And members would
// look for each other through a proxy, since their sockets' names are not known to be local.
bool misleads_etcd(std::string_view variable) {
  return variable.starts_with("ETCD_") || variable.ends_with("_proxy") || variable.ends_with("_PROXY");
}

// Members reach each other through sockets in their private folder. etcd records these addresses for good,
// and unlike a port they can never be taken.
std::string peer_url(const std::string& name) { return fmt::format("unix://{}:1", name); }

Launch launch_of(const PoolFolder& folder, const std::string& program, const std::string& name,
                 const std::string& state) {
  std::vector<std::string> members;
  for (const fs::path& member : folder.etcd_folders())
    members.push_back(member.filename().string() + "=" + peer_url(member.filename()));
  const std::string url = "https://" + folder.address(name);
  const fs::path home = folder.etcd_root() / name;
  // Only errors are logged: etcd warns of every request that its gateway takes with a client certificate.
  return {
      .command = {program, "--name=" + name, "--data-dir=" + (home / "data").string(),
                  "--listen-client-urls=" + url, "--advertise-client-urls=" + url,
                  "--listen-peer-urls=" + peer_url(name), "--initial-advertise-peer-urls=" + peer_url(name),
                  fmt::format("--initial-cluster={}", fmt::join(members, ",")),
                  "--initial-cluster-state=" + state, "--client-cert-auth",
                  "--trusted-ca-file=" + (folder.tls() / "ca.pem").string(),
                  "--cert-file=" + (folder.tls() / "server.pem").string(),
                  "--key-file=" + (folder.tls() / "server.key").string(), "--pre-vote",
                  "--auto-compaction-mode=periodic", "--auto-compaction-retention=10m",
                  "--snapshot-count=10000", "--logger=zap", "--log-level=error"},
      .folder = home,
      .working_folder = folder.etcd_root(),
      .log = folder.log(name)};
}

Result<> follow_ports(const PoolFolder& folder, PoolFile& pool, const Progress& progress) {
  if (pool.etcd_endpoints == etcd_endpoints(folder)) return {};
  progress("etcd's port is taken: moving it to another, and restarting the helpers");
  kill_holders(folder.helper_folders());
  pool.etcd_endpoints = etcd_endpoints(folder);
  return replace_etcd_endpoints(folder.pool_file(), pool.etcd_endpoints);
}

// Helpers that outlive etcd's data would keep their copy of it, and never follow the new one.
void end_helpers_of_a_lost_etcd(const PoolFolder& folder) {
  const auto has_data = [](const fs::path& member) { return fs::exists(member / "data"); };
  if (std::ranges::none_of(folder.etcd_folders(), has_data)) kill_holders(folder.helper_folders());
}

bool has_log(const fs::path& home) { return fs::exists(home / "data" / "member" / "wal"); }

fs::path peer_socket(const fs::path& home) { return home.string() + ":1"; }

// A member without data would begin a new cluster. If others have theirs, it must join them instead.
bool must_join(const PoolFolder& folder, const fs::path& home) {
  return !has_log(home) && std::ranges::any_of(folder.etcd_folders(), has_log);
}

// In the order in which they start.
struct Lineup {
  std::vector<fs::path> first;  // Those with data, or all if none has any.
  std::vector<fs::path>
      for_quorum;              // They join before etcd can answer, and only one of `first` can lead them.
  std::vector<fs::path> last;  // They join once it answers.
};

Lineup line_up(const PoolFolder& folder) {
  const std::vector<fs::path> members = folder.etcd_folders();
  const auto is_emptied = [](const fs::path& home) { return !has_log(home) && !folder_holder(home); };
  if (std::ranges::none_of(members, is_emptied)) return {.first = members};
  stop_etcd(folder);  // A leader that remembers a member's log would make it abort.
  Lineup lineup;
  for (const fs::path& home : members) (must_join(folder, home) ? lineup.last : lineup.first).push_back(home);
  while (lineup.first.size() + lineup.for_quorum.size() <= members.size() / 2) {
    lineup.for_quorum.push_back(lineup.last.back());
    lineup.last.pop_back();
  }
  return lineup;
}

// Starts those that are not running, and counts how often it has. `state` is that of the cluster, for a
// member that has no data.
Result<> launch_stopped(PoolFolder& folder, const std::vector<fs::path>& members, const std::string& state,
                        std::map<std::string, int>& starts) {
  for (const fs::path& home : members) {
    if (folder_holder(home)) continue;
    const std::string name = home.filename();
    if (++starts[name] > kMaxMemberStarts)
      return fail(Code::kUnavailable, "{} does not start: {}", name, last_line(folder.log(name)));
    if (Result<> made = make_private_folder(home); !made) return made;
    std::error_code ignored;
    fs::remove(peer_socket(home), ignored);  // So that it is there only once the member listens.
    Result<> launched =
        folder.assign_ports({name}).and_then(find_etcd).and_then([&](const std::string& program) {
          return Launcher(misleads_etcd).launch(launch_of(folder, program, name, state));
        });
    if (!launched) return launched;
  }
  return {};
}

}  // namespace

std::vector<std::string> etcd_endpoints(const PoolFolder& folder) {
  std::vector<std::string> urls;
  for (const fs::path& home : folder.etcd_folders())
    urls.push_back("https://" + folder.address(home.filename()));
  return urls;
}

Result<> start_etcd(PoolFolder& folder, const Progress& progress) {
  Result<PoolFile> pool = read_pool_file(folder.pool_file());
  if (!pool) return fail(pool.error());
  end_helpers_of_a_lost_etcd(folder);
  const Lineup lineup = line_up(folder);
  const Progress now_and_then = throttled(progress);
  std::map<std::string, int> starts;
  Result<> outcome;
  poll_until(kStartLimit, [&] {
    outcome = launch_stopped(folder, lineup.first, "new", starts);
    if (outcome && fs::exists(peer_socket(lineup.first.front())))
      outcome = launch_stopped(folder, lineup.for_quorum, "existing", starts);
    if (outcome) outcome = follow_ports(folder, *pool, progress);
    if (!outcome) return true;
    now_and_then("waiting for etcd");
    outcome = check_etcd(*pool);
    return outcome.has_value();
  });
  return outcome.and_then([&] { return launch_stopped(folder, lineup.last, "existing", starts); })
      .and_then([&] { return follow_ports(folder, *pool, progress); });
}

bool etcd_has_stopped_member(const PoolFolder& folder) {
  return std::ranges::any_of(folder.etcd_folders(),
                             [](const fs::path& home) { return !folder_holder(home); });
}

void stop_etcd(const PoolFolder& folder) {
  const std::vector<fs::path> members = folder.etcd_folders();
  for (const fs::path& member : members) signal_holder(member, SIGTERM);
  // A leader spends seconds looking for a successor among members that are leaving too. Its log is synced.
  poll_until(1s, [&] { return std::ranges::none_of(members, [](auto& m) { return !!folder_holder(m); }); });
  kill_holders(members);
}

}  // namespace tp::local
