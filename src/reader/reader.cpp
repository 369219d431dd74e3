#include "reader/reader.hpp"

#include <filesystem>

#include "format/layout.hpp"
#include "pool/pool_file.hpp"
#include "store/marker.hpp"
#include "store/open.hpp"

namespace tp {

namespace {

bool is_url(const std::string& location) { return location.find("://") < location.find('/'); }

Result<std::string> store_location(const std::string& location) {
  namespace fs = std::filesystem;
  if (is_url(location)) return location;
  std::error_code error;
  const fs::path path = fs::canonical(location, error);
  if (error) return fail(Code::kNotFound, "there is no store at '{}': {}", location, error.message());
  if (fs::is_directory(path, error) && !fs::is_regular_file(path / "pool.toml", error)) return path.string();
  return read_pool_file(location).and_then([&](const PoolFile& pool) -> Result<std::string> {
    if (pool.store.empty()) return fail(Code::kInvalid, "the pool file '{}' names no store", location);
    return pool.store;
  });
}

}  // namespace

Result<Reader> Reader::open(const std::string& location) {
  const Result<std::string> resolved = store_location(location);
  if (!resolved) return fail(resolved.error());
  Result<std::unique_ptr<Store>> store = open_store(*resolved, StoreAge::kMayBeCopy);
  if (!store) return fail(store.error());
  // A pool file's location is right, even if nothing is there yet.
  if (is_url(location)) {
    if (const Result<> found = check_holds_store(**store, location); !found) return fail(found.error());
  }
  return Reader(std::move(*store), *resolved);
}

Result<std::vector<std::string>> Reader::simulations() const {
  const Result<std::vector<StoreEntry>> entries = store_->list("");
  if (!entries) return fail(entries.error());
  std::vector<std::string> names;
  for (const StoreEntry& entry : *entries) {
    const std::optional<std::string> name = layout::unescape(entry.name);
    if (!entry.is_folder || !name) continue;
    // A name that cannot be read is listed: it reports its own error, and does not hide the others.
    const Result<std::vector<Run>> found = runs(*name);
    if (found || found.error().code != Code::kNotFound) names.push_back(*name);
  }
  std::ranges::sort(names);
  return names;
}

Result<std::vector<Run>> Reader::runs(const std::string& name) const {
  Result<std::vector<RunInfo>> declared = list_runs(*store_, name);
  if (!declared) return fail(declared.error());
  std::vector<Run> kept;
  for (RunInfo& info : *declared) {
    Run run(store_, std::move(info));
    const Result<bool> deleted = run.deleted();
    if (!deleted) return fail(deleted.error());
    if (!*deleted) kept.push_back(std::move(run));
  }
  if (kept.empty()) return fail(Code::kNotFound, "the store has no simulation '{}'", name);
  return kept;
}

Result<Run> Reader::run(const std::string& name, const std::optional<std::string>& run) const {
  if (!run) return runs(name).map([](const std::vector<Run>& all) { return all.back(); });
  Result<RunInfo> info = read_run_info(*store_, {name, *run});
  if (!info && info.error().code == Code::kNotFound) {
    return fail(Code::kNotFound, "the store has no run '{}' of simulation '{}'", *run, name);
  }
  if (!info) return fail(info.error());
  Run found(store_, std::move(*info));
  const Result<bool> deleted = found.deleted();
  if (!deleted) return fail(deleted.error());
  if (*deleted) return fail(Code::kNotFound, "{} has been deleted", to_string(found.id()));
  return found;
}

Result<std::vector<TimelinePart>> Reader::timeline(const std::string& name) const {
  const Result<std::vector<Run>> all = runs(name);
  if (!all) return fail(all.error());
  std::vector<TimelinePart> parts;
  for (const Run& run : *all) {
    const Result<std::vector<bool>> present = list_published(*store_, run.id());
    if (!present) return fail(present.error());
    if (present->empty()) continue;
    // Deleted steps count as published: deleting them must not bring an abandoned run's steps back.
    const int64_t first = run.declaration().first_step;
    for (TimelinePart& older : parts) std::erase_if(older.steps, [&](int64_t step) { return step >= first; });
    parts.push_back({run, step_numbers(run.declaration(), *present)});
  }
  std::erase_if(parts, [](const TimelinePart& part) { return part.steps.empty(); });
  return parts;
}

Result<std::vector<TimelinePart>> Reader::series(const std::string& name,
                                                 const std::optional<std::string>& id,
                                                 bool across_runs) const {
  if (across_runs && id) return fail(Code::kInvalid, "ask for one run or for the timeline, not for both");
  if (across_runs) {
    Result<std::vector<TimelinePart>> found = timeline(name);
    if (!found || !found->empty()) return found;
  }
  return run(name, id).and_then([](const Run& only) {
    return only.steps().map([&](const std::vector<int64_t>& steps) {
      return std::vector<TimelinePart>{{only, steps}};
    });
  });
}

}  // namespace tp
