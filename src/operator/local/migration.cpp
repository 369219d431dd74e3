#include "operator/local/migration.hpp"

#include "helper/setup/helper_folder.hpp"
#include "operator/admin/services.hpp"
#include "operator/local/gathering.hpp"
#include "operator/local/local_pool.hpp"

namespace tp::local {
namespace {

namespace fs = std::filesystem;

Result<migrate::HelperFolder> stopped_helper_in(const fs::path& folder) {
  const Result<std::string> id = read_helper_id(folder);
  if (!id)
    return fail(Code::kInvalid, "{} is not a helper's folder: {}", folder.string(), id.error().message);
  const FolderState state = inspect_helper_folder(folder);
  if (state.pid)
    return fail(Code::kConflict, "a helper runs in {}; stop every helper first", folder.string());
  return migrate::HelperFolder{*id, folder, state.disposable()};
}

Result<migrate::Request> request_for(const fs::path& path, std::vector<fs::path> folders) {
  const Result<PoolFile> pool = read_operator_file(path);
  if (!pool) return fail(pool.error());
  migrate::Request request{*pool, name_of_pool(*pool, path)};
  if (const PoolFolder local(path); fs::exists(local.settings_file())) {
    request.assured.vouches = folders.empty();  // Its folder has all its helpers', and no others.
    std::ranges::copy_if(local.helper_folders(), std::back_inserter(folders),
                         [](const fs::path& own) { return fs::exists(own / "id"); });
  }
  std::set<fs::path> seen;
  for (const fs::path& folder : folders) {
    if (!seen.insert(fs::weakly_canonical(folder / ".")).second) continue;
    Result<migrate::HelperFolder> helper = stopped_helper_in(folder);
    if (!helper) return fail(helper.error());
    request.folders.push_back(std::move(*helper));
  }
  return request;
}

Result<> carry_out_migration(const migrate::Request& request, const Progress& progress) {
  return migrate::migrate(request).map(
      [&](const std::vector<std::string>& lines) { std::ranges::for_each(lines, progress); });
}

}  // namespace

Result<> migrate_pool(const fs::path& pool, std::vector<fs::path> folders, const migrate::Assurances& assured,
                      const Progress& progress) {
  return request_for(pool, std::move(folders)).and_then([&](migrate::Request request) {
    request.assured = {assured.without_missing, assured.vouches || request.assured.vouches};
    return gather_if_needed(pool, request.pool, progress).and_then([&] {
      return carry_out_migration(request, progress);
    });
  });
}

// Whatever keeps it from looking is for the helpers to report.
Result<> migrate_if_needed(const PoolFolder& folder, const Progress& progress) {
  const Result<migrate::Request> request = request_for(folder.root(), {});
  if (Result<> gathered = request ? gather_if_needed(folder.root(), request->pool, progress) : Result<>();
      !gathered)
    return gathered;
  if (!request || !migrate::is_needed(*request).value_or(false)) return {};
  progress("migrating what an earlier release has left");
  return carry_out_migration(*request, progress);
}

}  // namespace tp::local
