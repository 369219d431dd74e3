#include "operator/admin/services.hpp"

#include <spdlog/spdlog.h>

#include <random>
#include <ranges>

#include "common/net/event_loop.hpp"
#include "common/store/identity.hpp"
#include "helper/node/level.hpp"
#include "helper/node/take_over_keys.hpp"

namespace tp {
namespace {

// Keeps warnings out of the log while it exists.
class Hush {
 public:
  Hush() { spdlog::set_level(spdlog::level::err); }
  Hush(const Hush&) = delete;
  Hush& operator=(const Hush&) = delete;
  ~Hush() { spdlog::set_level(before_); }

 private:
  spdlog::level::level_enum before_ = spdlog::get_level();
};

using Rows = std::vector<KvChange>;

Result<Rows> rows_in_etcd(const PoolFile& pool, std::string_view prefix, Duration patience) {
  Result<Rows> rows = fail(Code::kUnavailable, "etcd does not answer");
  if (pool.etcd_endpoints.empty()) return rows;
  const Hush hush;
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  const std::unique_ptr<Kv> kv = open_etcd(*loop, etcd_config(pool));
  kv->watch(std::string(prefix), [&](const KvUpdate& update) {
    if (!rows) rows = update.changes;
    loop->stop();
  });
  loop->at(loop->now() + patience, [&] { loop->stop(); });
  loop->run();
  return rows;
}

// False if its conditions did not hold.
Result<bool> write_to_etcd(const PoolFile& pool, KvTransaction transaction) {
  const Hush hush;  // Failing is expected while etcd starts, and the caller is told.
  const std::unique_ptr<EventLoop> loop = EventLoop::create();
  const std::unique_ptr<Kv> kv = open_etcd(*loop, etcd_config(pool));
  Result<bool> has_won;
  kv->transact(std::move(transaction), [&](const Result<KvOutcome>& outcome) {
    has_won = outcome && outcome->won;
    if (!outcome) has_won = fail(outcome.error().code, "cannot use etcd: {}", outcome.error().message);
    loop->stop();
  });
  loop->run();
  return has_won;
}

}  // namespace

Result<PoolFile> read_operator_file(const std::filesystem::path& path) {
  Result<PoolFile> pool = read_pool_file(path);
  if (pool && !pool->credentials.user.empty()) {
    return fail(Code::kDenied, "{} is the token of user \"{}\"; this needs the pool's key",
                pool_file_path(path).string(), pool->credentials.user);
  }
  return pool;
}

Result<> check_etcd(const PoolFile& pool) {
  return write_to_etcd(pool, write_probe()).map([](bool /*never_wins*/) {});
}

Result<> check_prefix_is_free(const PoolFile& pool) {
  if (rows_in_etcd(pool, keys::kAlive, 5s).value_or(Rows()).empty()) return {};
  return fail(Code::kConflict,
              "a running pool has the prefix {} in etcd; choose another, or leave --etcd-prefix out",
              pool.etcd_prefix);
}

Result<> raise_level_in_etcd(const PoolFile& pool) {
  const Result<Rows> rows = rows_in_etcd(pool, keys::kWatched, 5s);
  if (!rows) return fail(rows.error());
  Directory directory;
  {
    const Hush hush;
    directory.apply({.reset = true, .changes = *rows});
  }
  return plan_raise(directory, pool.level).and_then([&](const LevelEntry& raised) {
    return write_to_etcd(pool, replace(raised)).and_then([](bool has_won) -> Result<> {
      if (has_won) return {};
      return fail(Code::kUnavailable, "the pool's level has just changed; try again");
    });
  });
}

Result<> name_store_in_etcd(const PoolFile& pool) {
  const Result<uint64_t> store =
      open_store(pool.store, StoreAge::kMustExist).and_then([](const std::unique_ptr<Store>& opened) {
        return hash_store_id(*opened);
      });
  if (!store) return fail(store.error());
  const Result<Rows> rows = rows_in_etcd(pool, "pool/anchor/", 5s);
  if (!rows) return fail(rows.error());
  Revision replaced = 0;
  if (const auto row = std::ranges::find(*rows, keys::anchor(), &KvChange::key); row != rows->end()) {
    const Result<HelperEntry> anchor = deserialize<HelperEntry>(bytes_of(row->value.value_or("")));
    if (anchor && anchor->store == *store) return {};
    replaced = row->modified;
  }
  for (const KvChange& row : rows_in_etcd(pool, keys::kHelpers, 5s).value_or(Rows())) {
    const Result<HelperEntry> entry = deserialize<HelperEntry>(bytes_of(row.value.value_or("")));
    if (!entry || entry->state == HelperState::kLost || entry->store == 0 ||
        entry->wire_version < kFirstLevel)
      continue;
    if (entry->store == *store) return {};
    return fail(Code::kConflict, "helper '{}' has another store, at {}. Drain or forget it first",
                entry->identity.id, entry->store_location);
  }
  std::random_device device;
  const Incarnation nobody{std::uniform_int_distribution<uint64_t>(1)(device)};
  return write_to_etcd(pool, keys::name_store(*store, nobody, replaced)).and_then([](bool has_won) {
    return has_won ? Result<>() : fail(Code::kUnavailable, "a helper has started meanwhile; try again");
  });
}

Result<std::vector<std::string>> let_moved_helpers_in(const PoolFile& pool) {
  const Result<Rows> rows = rows_in_etcd(pool, keys::kMoved, 5s);
  if (!rows) return fail(rows.error());
  constexpr size_t kMostPuts = 64;  // etcd takes 128 in a transaction.
  std::vector<std::string> ids;
  KvTransaction words;
  for (const KvChange& row : *rows) {
    ids.push_back(row.value.value_or(""));
    words.puts.emplace_back(keys::taken_over(row.key), "");
    if (words.puts.size() < kMostPuts && ids.size() < rows->size()) continue;
    if (const Result<bool> done = write_to_etcd(pool, std::exchange(words, {})); !done)
      return fail(done.error());
  }
  return ids;
}

Result<std::map<std::string, Address>> list_helpers_in_etcd(const PoolFile& pool, Duration patience) {
  return rows_in_etcd(pool, keys::kHelpers, patience).map([](const Rows& rows) {
    std::map<std::string, Address> helpers;
    for (const KvChange& row : rows) {
      const Result<HelperEntry> entry = deserialize<HelperEntry>(bytes_of(row.value.value_or("")));
      if (entry && entry->state != HelperState::kLost) helpers[entry->identity.id] = entry->identity.address;
    }
    return helpers;
  });
}

std::vector<Address> helpers_in_etcd(const PoolFile& pool) {
  const Result<std::map<std::string, Address>> helpers = list_helpers_in_etcd(pool, 1s);
  std::vector<Address> addresses;
  if (helpers) std::ranges::copy(std::views::values(*helpers), std::back_inserter(addresses));
  return addresses;
}

}  // namespace tp
