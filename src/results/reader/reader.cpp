#include "results/reader/reader.hpp"

#include <filesystem>

#include "common/format/layout.hpp"
#include "common/pool/pool_file.hpp"
#include "common/store/marker.hpp"
#include "common/store/open.hpp"

namespace tp {

namespace {

bool is_url(const std::string& location) { return location.find("://") < location.find('/'); }

// It sets `pool` if the location is a pool's.
Result<std::string> store_location(const std::string& location, std::shared_ptr<const PoolFile>& pool) {
  namespace fs = std::filesystem;
  if (is_url(location)) return location;
  std::error_code error;
  const fs::path path = fs::canonical(location, error);
  if (error) return fail(Code::kNotFound, "there is no store at '{}': {}", location, error.message());
  if (fs::is_directory(path, error) && !fs::is_regular_file(path / "pool.toml", error)) return path.string();
  return read_pool_file(location).and_then([&](const PoolFile& file) -> Result<std::string> {
    if (file.store.empty()) return fail(Code::kInvalid, "the pool file '{}' names no store", location);
    pool = std::make_shared<const PoolFile>(file);
    return file.store;
  });
}

}  // namespace

bool is_with_key(std::string_view run, std::string_view stem) {
  constexpr size_t kKeyDigits = 12;
  if (run.size() <= stem.size() + kKeyDigits || !run.starts_with(stem) || run[stem.size()] != '-')
    return false;
  const std::string_view key = run.substr(stem.size() + 1);
  return key.find('-') == std::string_view::npos &&
         key.find_first_not_of("0123456789abcdef", key.size() - kKeyDigits) == std::string_view::npos;
}

std::shared_ptr<Store> borrow_store(Store& store) { return {std::shared_ptr<Store>(), &store}; }

Run borrow_run(Store& store, RunInfo info) { return {borrow_store(store), std::move(info)}; }

Result<Reader> Reader::open(const std::string& location, std::chrono::seconds throttling_limit) {
  std::shared_ptr<const PoolFile> pool;
  const Result<std::string> resolved = store_location(location, pool);
  if (!resolved) return fail(resolved.error());
  Result<std::unique_ptr<Store>> store = open_store(*resolved, StoreAge::kMayBeCopy, throttling_limit);
  if (!store) return fail(store.error());
  // A pool file's location is right, even if nothing is there yet.
  if (is_url(location)) {
    if (const Result<> found = check_holds_store(**store, location); !found) return fail(found.error());
  }
  Reader reader(std::move(*store), *resolved);
  reader.pool_ = std::move(pool);
  return reader;
}

Result<std::vector<std::string>> Reader::simulations(size_t* hidden) const {
  const Result<std::vector<StoreEntry>> entries = store_->list("");
  if (!entries) return fail(entries.error());
  std::vector<std::string> names;
  for (const StoreEntry& entry : *entries) {
    const std::optional<std::string> name = layout::unescape(entry.name);
    if (!entry.is_folder || !name) continue;
    // A name that cannot be read is listed: it reports its own error, and does not hide the others.
    const Result<std::vector<Run>> found = runs(*name);
    if (!found && found.error().code == Code::kDenied) {
      if (hidden != nullptr) ++*hidden;
    } else if (found || found.error().code != Code::kNotFound) {
      names.push_back(*name);
    }
  }
  std::ranges::sort(names);
  return names;
}

Result<std::vector<PastRun>> Reader::history(const std::string& name) const {
  Result<std::vector<RunInfo>> declared = list_runs(*store_, name);
  if (!declared) return fail(declared.error());
  std::vector<PastRun> history;
  for (RunInfo& info : *declared) {
    Run run(store_, std::move(info), pool_);
    const Result<bool> deleted = run.deleted();
    if (!deleted) return fail(deleted.error());
    const Result<bool> counts = *deleted ? has_file(*store_, layout::supersedes(run.id())) : true;
    if (!counts) return fail(counts.error());
    if (*counts) history.push_back({std::move(run), *deleted});
  }
  if (std::ranges::all_of(history, &PastRun::deleted))
    return fail(Code::kNotFound, "the store has no simulation '{}'", name);
  return history;
}

Result<std::vector<Run>> Reader::runs(const std::string& name) const {
  return history(name).map([](const std::vector<PastRun>& all) {
    std::vector<Run> kept;
    for (const PastRun& past : all) {
      if (!past.deleted) kept.push_back(past.run);
    }
    return kept;
  });
}

Result<Run> Reader::run(const std::string& name, const std::optional<std::string>& run) const {
  if (!run) return runs(name).map([](const std::vector<Run>& all) { return all.back(); });
  Result<RunInfo> info = find_listed_run(*store_, {name, *run});
  if (!info && info.error().code == Code::kNotFound) {
    // A launch's run is named after its job or step, and then its key.
    Result<std::vector<Run>> launches = runs(name);
    if (!launches && launches.error().code != Code::kNotFound) return fail(launches.error());
    if (launches)
      std::erase_if(*launches, [&](const Run& each) { return !is_with_key(each.id().run, *run); });
    if (launches && launches->size() == 1) return launches->front();
    if (launches && launches->size() > 1) {
      return fail(Code::kInvalid, "{} runs of '{}' begin with '{}': `tidepool ls` gives their whole names",
                  launches->size(), name, *run);
    }
    return fail(Code::kNotFound, "the store has no run '{}' of simulation '{}'", *run, name);
  }
  if (!info) return fail(info.error());
  Run found(store_, std::move(*info), pool_);
  const Result<bool> deleted = found.deleted();
  if (!deleted) return fail(deleted.error());
  if (*deleted) return fail(Code::kNotFound, "{} has been deleted", to_string(found.id()));
  return found;
}

Result<Run> Reader::unambiguous_run(const std::string& name, const std::optional<std::string>& run) const {
  if (run) return this->run(name, run);
  const Result<std::vector<Run>> all = runs(name);
  if (!all) return fail(all.error());
  if (all->size() > 1) {
    return fail(Code::kInvalid, "'{}' has {} runs, which `tidepool ls` lists: name one with --run", name,
                all->size());
  }
  return all->front();
}

Result<std::vector<TimelinePart>> Reader::timeline(const std::string& name) const {
  return history(name).and_then(tenures_in).and_then(parts_of);
}

}  // namespace tp
