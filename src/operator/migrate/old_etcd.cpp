#include "operator/migrate/old_etcd.hpp"

#include "common/async/inbox.hpp"
#include "common/async/task.hpp"
#include "common/net/event_loop.hpp"
#include "operator/admin/services.hpp"

namespace tp::migrate {
namespace {

constexpr Duration kEtcdPatience = 30s;
// Several leases long, since an etcd that starts gives each its full time again.
constexpr Duration kLeasePatience = 20s;

void take_in(OldEtcd& found, const KvChange& change) {
  const ByteSpan value = change.value ? bytes_of(*change.value) : ByteSpan();
  if (change.key.starts_with(keys::kHelpers)) {
    // Later fields differ between releases.
    const auto entry = deserialize<std::tuple<Identity, HelperState, int64_t, std::string>>(value);
    if (entry) {
      found.incarnations.insert(std::get<Identity>(*entry).incarnation);
      found.folders.insert(std::get<std::string>(*entry));
    }
    const bool is_lost = entry && std::get<HelperState>(*entry) == HelperState::kLost;
    (is_lost ? found.forgotten : found.helpers).insert(change.key.substr(keys::kHelpers.size()));
  } else if (Result<OldEntry> entry = deserialize<OldEntry>(value);
             entry && change.key.starts_with(keys::kEarlierRuns)) {
    entry->created = change.created;
    entry->modified = change.modified;
    const RunId id = entry->declaration.id;
    found.runs.emplace(id, std::move(*entry));
  }
}

// Until `is_done` says so, or the time is up.
Result<> watch_etcd(const PoolFile& pool, Duration patience,
                    const std::function<bool(const KvUpdate&)>& is_done) {
  if (Result<> up = check_etcd(pool); !up) return up;
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  const std::unique_ptr<Kv> kv = open_etcd(*loop, etcd_config(pool));
  Result<> answered = fail(Code::kUnavailable, "cannot read etcd: it does not answer");
  kv->watch(std::string(keys::kWatched), [&](const KvUpdate& update) {
    if (update.reset) answered = {};
    if (answered && is_done(update)) loop->stop();
  });
  const auto give_up = [](EventLoop& waiting, Duration time) -> Task<> {
    co_await sleep(waiting, time);
    waiting.stop();
  };
  Scope scope;
  scope.spawn(give_up(*loop, patience));
  loop->run();
  return answered;
}

}  // namespace

Result<OldEtcd> read_old_etcd(const PoolFile& pool) {
  OldEtcd found;
  const auto take = [&](const KvUpdate& update) {
    if (!update.reset) return true;
    found = OldEtcd();
    for (const KvChange& change : update.changes) take_in(found, change);
    return true;
  };
  return watch_etcd(pool, kEtcdPatience, take).map([&] { return std::move(found); });
}

Result<> check_no_helper_runs(const PoolFile& pool) {
  std::set<std::string> leases;
  const auto follow = [&](const KvUpdate& update) {
    if (update.reset) leases.clear();
    for (const KvChange& change : update.changes) {
      if (change.value && change.key.starts_with(keys::kAlive)) leases.insert(change.key);
      if (!change.value) leases.erase(change.key);
    }
    return leases.empty();
  };
  if (Result<> watched = watch_etcd(pool, kLeasePatience, follow); !watched || leases.empty()) return watched;
  return fail(Code::kConflict,
              "etcd shows {} of the pool's helpers running; stop every helper first. Even on copies of their "
              "folders, `migrate` changes the store and etcd",
              leases.size());
}

Result<> clear_old_etcd(const PoolFile& pool, const OldEtcd& found) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  const std::unique_ptr<Kv> kv = open_etcd(*loop, etcd_config(pool));
  Result<> cleared;
  const auto clear = [&]() -> Task<> {
    for (auto run = found.runs.begin(); cleared && run != found.runs.end(); ++run) {
      const std::string folder = layout::run_folder(run->first);
      const Inbox<Result<KvOutcome>> outcome(*loop);
      kv->transact({.deletes = {std::string(keys::kEarlierRuns) + folder, "intents/" + folder}},
                   outcome.sink());
      const Result<KvOutcome> done = co_await outcome;
      if (!done) cleared = fail(done.error().code, "cannot use etcd: {}", done.error().message);
    }
    loop->stop();
  };
  Scope scope;
  loop->post([&] { scope.spawn(clear()); });
  loop->run();
  return cleared;
}

}  // namespace tp::migrate
