#include "rank/sharing/rank_links.hpp"

#include <dlfcn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include "common/base/spawn.hpp"
#include "common/env/wire_version.hpp"
#include "common/net/local_socket.hpp"

namespace tp {
namespace {

// Binding the name elects the rank that starts the uplink. Others' links wait in the socket meanwhile, and
// fail if the start does.
void start_unless_running(const Address& address, const std::vector<std::string>& command, Workers& workers) {
  const int listening = net::listen_local(address);
  if (listening < 0) return;
  const std::shared_ptr<void> closer(nullptr, [listening](void* /*nothing*/) { ::close(listening); });
  const auto start = [command, listening, closer] {
    const auto child = spawn_child(command, {.quiet = true, .channel = listening});
    if (child) TEMP_FAILURE_RETRY(::waitpid(*child, nullptr, 0));
  };
  workers.run(Lane::kControl, start, [] {});
}

// 0 if there is none that this process can see.
pid_t listener_at(const Address& address) {
  const int probe = net::connect_local(address);
  if (probe < 0) return 0;
  const pid_t listener = net::peer_process(probe).value_or(0);
  ::close(probe);
  return listener;
}

ProcessState state_of(pid_t id) {
  std::string stat;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", id)), stat);
  clockid_t clock = 0;
  timespec used{};
  if (::clock_getcpuclockid(id, &clock) != 0 || ::clock_gettime(clock, &used) != 0) return {};
  const auto is = [&stat](char state) { return stat.find(fmt::format(") {} ", state)) != std::string::npos; };
  return {is('R'), is('T') || is('t'), used.tv_sec * 1s + used.tv_nsec * 1ns};
}

}  // namespace

std::vector<std::string> uplink_beside_library() {
  Dl_info library{};
  ::dladdr(reinterpret_cast<const void*>(&uplink_beside_library), &library);
  std::error_code ignored;  // The rank then finds no program, and uses an uplink of its own.
  return {std::filesystem::canonical(library.dli_fname, ignored).replace_filename("tidepool-uplink")};
}

// Off the loop, since the file may be on a slow shared file system.
Seeds seeds_of(const PoolFile& pool, const std::filesystem::path& path, Workers& workers) {
  return {pool.seeds, [path, &workers](std::function<void(std::vector<Address>)> done) {
            const auto seeds = std::make_shared<std::vector<Address>>();
            const auto read = [seeds, path] { *seeds = read_pool_file(path).value_or(PoolFile{}).seeds; };
            workers.run(Lane::kControl, read, [seeds, done = std::move(done)] { done(*seeds); });
          }};
}

RankLinks::RankLinks(EventLoop& loop, Workers& workers, const std::filesystem::path& path,
                     const PoolFile& pool, const std::optional<Sharing>& sharing)
    : to_helpers_(loop.client_network(pool.credentials)) {
  if (!sharing) return;
  to_uplink_ = loop.client_network({"", pool.credentials.key});
  const std::string detail = serialize(std::tuple(::geteuid(), sharing->job, pool_file_path(path).string()));
  const Address name =
      fmt::format("@tidepool-uplink-{}-{:.32}", kWireVersion, derive_pool_id(pool.credentials.key, detail));
  std::vector<std::string> command = sharing->command;
  command.push_back(path);
  struct Found {
    Address address;
    pid_t id = 0;  // Asking for it costs the uplink a connection, so that is done once for each link.
    bool is_used = false;
  };
  const auto found = std::make_shared<Found>(Found{net::unless_anothers(name)});
  const auto start = [name, command, &workers, found] {
    // Anybody may take the name of an uplink that has ended.
    *found = {found->is_used ? net::unless_anothers(name) : found->address, 0, true};
    start_unless_running(found->address, command, workers);
    return found->address;
  };
  const auto look = [found](bool has_started) {
    if (!has_started) return state_of(listener_at(found->address));
    if (found->id == 0) found->id = listener_at(found->address);
    return state_of(found->id);
  };
  shared_ = {to_uplink_.get(), start, look};
}

}  // namespace tp
