#include "operator/local/gathering.hpp"

#include "common/store/gather.hpp"
#include "helper/setup/helper_folder.hpp"
#include "operator/local/pool_folder.hpp"
#include "operator/migrate/old_etcd.hpp"

namespace tp::local {
namespace {

// A local pool that is stopped has no etcd to ask.
Result<> check_is_stopped(const std::filesystem::path& path, const PoolFile& pool) {
  const Error runs{Code::kConflict,
                   "helpers are running on the shards of an earlier release: stop the pool first"};
  const PoolFolder folder(path);
  if (pool.etcd_endpoints.empty() || std::filesystem::exists(folder.settings_file())) {
    const auto is_in_use = [](const std::filesystem::path& own) {
      return inspect_helper_folder(own).pid.has_value();
    };
    return std::ranges::any_of(folder.helper_folders(), is_in_use) ? fail(runs) : Result<>();
  }
  return migrate::check_no_helper_runs(pool).map_error(
      [&](const Error& error) { return error.code == Code::kConflict ? runs : error; });
}

}  // namespace

Result<> gather_store(const std::filesystem::path& path, const PoolFile& pool, const Progress& progress) {
  return needs_gathering(pool.store)
      .and_then([&](bool is_needed) {
        if (!is_needed) return Result<>();
        return check_is_stopped(path, pool).map([&] {
          progress("gathering the shards' small files in the catalog");
        });
      })
      .and_then([&] { return gather_in_catalog(pool.store); })
      .map([&](uint64_t files) {
        if (files > 0) progress(fmt::format("moved {} files to the catalog", files));
      });
}

Result<> gather_if_needed(const std::filesystem::path& path, const PoolFile& pool, const Progress& progress) {
  Result<> gathered = gather_store(path, pool, progress);
  return gathered || needs_gathering(pool.store) == true ? gathered : Result<>();
}

}  // namespace tp::local
