#include "common/store/run_files.hpp"

#include "common/format/layout.hpp"
#include "common/store/results.hpp"

namespace tp {
namespace {

// False if the run is not in the store, or has left during the write. An object store has no write that
// depends on another file, so such a write may begin a new folder, which is cleared away again. In a
// namesake's folder the file stays: a manifest there may name it by now, and otherwise it is garbage.
Result<bool> write_in_folder(Store& store, const RunId& run, const std::string& key, const WriteFile& write) {
  if (Result<bool> before = is_in_store(store, run); !before || !*before) return before;
  const Result<> written = write(key);
  const Result<bool> after = is_in_store(store, run);
  if (!after || *after) return written.and_then([&] { return after; });
  return is_in_store(store, run.by_name())
      .and_then([&](bool has_namesake) { return has_namesake ? Result<>() : store.remove(key); })
      .map([] { return false; });
}

// The keys that the files of steps that are aside would have in the run's folder.
Result<std::vector<std::string>> step_files_aside(Store& store, const RunId& run) {
  const auto steps = store.list(aside(run, layout::steps_folder(run)));
  if (!steps) return fail(steps.error());
  std::vector<std::string> keys;
  for (const StoreEntry& step : *steps) {
    const std::optional<StepIndex> index = layout::number_in(step.name);
    if (!index) continue;
    const Result<std::vector<StoreEntry>> files = store.list(aside(run, layout::step_folder(run, *index)));
    if (!files) return fail(files.error());
    for (const StoreEntry& file : *files) {
      if (file.is_file_ending("")) keys.push_back(layout::step_file(run, *index, file.name));
    }
  }
  return keys;
}

}  // namespace

Result<bool> is_in_store(Store& store, const RunId& run) {
  const Result<RunInfo> info = read_run_info(store, run);
  if (!info && !is_damage(info.error())) return fail(info.error());
  return info || info.error().code != Code::kNotFound;
}

std::string aside(const RunId& run, const std::string& key) {
  return fmt::format(".removed/{:016x}/{}", static_cast<uint64_t>(run.uid), key);
}

Result<bool> write_run_file(Store& store, const RunId& run, const std::string& key, const WriteFile& write) {
  if (run.uid == RunUid::kUnknown) return write(key).map([] { return true; });  // A name has only its folder.
  if (Result<bool> placed = write_in_folder(store, run, key, write); !placed || *placed) return placed;
  // The folder may have come back meanwhile, and its assembler have looked here already.
  return write(aside(run, key)).and_then([&] { return bring_back(store, run); }).map([](bool /*moved*/) {
    return false;
  });
}

Result<> withdraw_from_namesake(Store& store, const RunId& run, const std::string& key,
                                const Buffer& contents) {
  const Result<RunInfo> there = read_run_info(store, run.by_name());
  if (!there && !is_damage(there.error())) return fail(there.error());
  if (!there || run.finds(there->declaration.id)) return {};
  const Result<Buffer> found = store.read_all(key);
  if (!found && found.error().code != Code::kNotFound) return fail(found.error());
  const Result<> removed = found && found->text() == contents.text() ? store.remove(key) : Result<>();
  if (!removed) return removed;
  return fail(Code::kUnavailable, "the run has been removed from the store");
}

Result<bool> bring_back(Store& store, const RunId& run) {
  const Result<std::vector<std::string>> keys = step_files_aside(store, run);
  if (!keys) return fail(keys.error());
  for (const std::string& key : *keys) {
    const Result<bool> placed = write_in_folder(store, run, key, [&](const std::string& home) {
      return store.read_all(aside(run, key)).and_then([&](const Buffer& bytes) {
        return store.put(home, {bytes});
      });
    });
    if (!placed && placed.error().code == Code::kNotFound) continue;  // Another helper has moved it.
    if (!placed || !*placed) return placed;
    if (const Result<> removed = store.remove(aside(run, key)); !removed) return fail(removed.error());
  }
  return !keys->empty();
}

}  // namespace tp
