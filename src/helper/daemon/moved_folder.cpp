#include "helper/daemon/moved_folder.hpp"

#include <spdlog/spdlog.h>

#include "common/net/event_loop.hpp"
#include "helper/core/generation.hpp"
#include "helper/daemon/stop_signals.hpp"
#include "helper/setup/folder_place.hpp"
#include "helper/setup/services.hpp"

namespace tp {

Result<> wait_if_moved(const PoolFile& pool, const std::filesystem::path& folder, const std::string& id) {
  const Result<std::optional<FolderPlace>> found = find_former_place(folder);
  if (!found) return fail(found.error());
  const std::optional<FolderPlace>& former = *found;
  if (!former) return note_path(folder);
  if (former->host.empty()) {
    spdlog::warn(
        "not joining, since a copy of {} has taken its place, or this is a clone of a folder that is in use. "
        "To go on with this one, end the other's helper and run `tidepool take-over`",
        folder.string());
  } else {
    spdlog::warn(
        "{} was moved or copied from host {}, so it joins once a running helper of its pool vouches for it. "
        "If "
        "the whole pool has moved, and the first is gone for good, start all helpers and then run `tidepool "
        "take-over`",
        folder.string(), former->host);
  }
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  const std::unique_ptr<Network> network = loop->client_network(pool.credentials);
  const std::unique_ptr<Kv> kv = open_etcd(*loop, etcd_config(pool));
  std::optional<Generations> generations;
  const MovedFolder waiter(*loop, *network, *kv, former->generations, id, [&](Generations let_in_with) {
    generations = std::move(let_in_with);
    loop->stop();
  });
  while (!generations) {
    if (StopSignals::arrives_within(0s)) {
      return fail(Code::kUnavailable, "stopped before it could join, and so not drained. Keep {}",
                  folder.string());
    }
    loop->at(loop->now() + 100ms, [&] { loop->stop(); });
    loop->run();
  }
  return accept_new_place(folder, *generations);
}

}  // namespace tp
