#include "helper/setup/services.hpp"

#include "common/store/exclusive.hpp"
#include "common/store/marker.hpp"
#include "common/store/open.hpp"
#include "helper/setup/allegiance.hpp"
#include "helper/setup/store_counter.hpp"

namespace tp {
namespace {

// A server may slip in only some races. Helpers race once each, since hundreds may start together.
constexpr int kOperatorsRaces = 8;

Result<> check_and_mark(Store& store, int races) {
  return check_exclusive_create(store, races).and_then([&] { return mark_store(store); });
}

Error unusable_store(const std::string& location, const Error& cause) {
  return {cause.code, fmt::format("cannot use the store {}: {}", location, cause.message)};
}

}  // namespace

EtcdConfig etcd_config(const PoolFile& pool) {
  return {pool.etcd_endpoints, pool.etcd_prefix, pool.etcd_ca_file,      pool.etcd_cert_file,
          pool.etcd_key_file,  pool.etcd_user,   pool.etcd_password_file};
}

Result<> check_store(const PoolFile& pool, StoreAge age) {
  return open_store(pool.store, age)
      .and_then([&](const std::unique_ptr<Store>& store) {
        return (age == StoreAge::kMustExist ? check_marker_is_not_lost(*store) : Result<>()).and_then([&] {
          return check_and_mark(*store, kOperatorsRaces);
        });
      })
      .map_error(std::bind_front(unusable_store, pool.store));
}

Result<> check_store_is_there(const PoolFile& pool) {
  return open_store(pool.store, StoreAge::kMustExist).and_then([&](const std::unique_ptr<Store>& store) {
    return store->list("").and_then(
        [&](const auto& /*names*/) { return check_holds_store(*store, pool.store); });
  });
}

Result<std::unique_ptr<Store>> open_checked_store(const PoolFile& pool, const std::filesystem::path& folder) {
  return open_store(pool.store, StoreAge::kMustExist)
      .and_then([&](std::unique_ptr<Store> store) {
        return check_marker_is_not_lost(*store)
            .and_then([&] { return check_folders_store(folder, pool.store, *store); })
            .and_then([&] { return check_count(folder, pool, *store); })
            .and_then([&] { return check_and_mark(*store->parts().front(), 1); })
            .map([&] { return std::move(store); });
      })
      .map_error(std::bind_front(unusable_store, pool.store));
}

}  // namespace tp
