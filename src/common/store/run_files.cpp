#include "common/store/run_files.hpp"

#include "common/format/layout.hpp"
#include "common/format/stripe.hpp"
#include "common/store/keys.hpp"
#include "common/store/results.hpp"

namespace tp {
namespace {

// An object store has no write that depends on another file, so one may land where a run's folder was. True
// if such a file can be cleared away. A namesake with the same keys may have made it its own.
Result<bool> may_clear_stray(Store& store, const RunId& run) {
  const Result<bool> is_folder = is_folder_store(store);
  if (!is_folder || *is_folder) return is_folder.map(std::logical_not());
  return identify_run(store, run.by_name()).and_then([&](const RunId& there) -> Result<bool> {
    if (layout::run_folder(there) != layout::run_folder(run)) return true;
    return is_in_store(store, there).map(std::logical_not());
  });
}

// False if the run is not in the store, or has left during the write.
Result<bool> write_in_folder(Store& store, const RunId& run, const std::string& key, const WriteFile& write) {
  bool has_begun = false;
  const Result<> written = RunFolder(store, run).write(key, [&] {
    has_begun = true;
    return write(key);
  });
  if (written || !is_removal(written.error())) return written.map([] { return true; });
  if (!has_begun) return false;
  return may_clear_stray(store, run)
      .and_then([&](bool may) { return may ? store.remove(key) : Result<>(); })
      .map([] { return false; });
}

// Adds the keys that the files which are aside for this folder would have in it.
Result<> add_files_aside(Store& store, const RunId& run, const std::string& folder,
                         std::vector<std::string>& keys) {
  const Result<std::vector<StoreEntry>> entries = store.list(aside(run, folder));
  if (!entries) return fail(entries.error());
  for (const StoreEntry& entry : *entries) {
    const std::string key = folder + '/' + entry.name;
    if (entry.is_file_ending("")) keys.push_back(key);
    if (!entry.is_folder || !layout::number_in(entry.name)) continue;
    if (Result<> added = add_files_aside(store, run, key, keys); !added) return added;
  }
  return {};
}

// In the order in which steps get their files.
Result<std::vector<std::string>> step_files_aside(Store& store, const RunId& run) {
  const Result<std::vector<StoreEntry>> there = store.list(aside(run, layout::run_folder(run)));
  if (!there) return fail(there.error());
  std::vector<std::string> keys;
  for (const std::string& folder : {layout::steps_folder(run), layout::number_folder(run),
                                    layout::attribute_folder(run), layout::manifest_folder(run)}) {
    if (std::ranges::count(*there, folder.substr(folder.rfind('/') + 1), &StoreEntry::name) == 0) continue;
    if (const Result<> added = add_files_aside(store, run, folder, keys); !added) return fail(added.error());
  }
  return keys;
}

// A write would give whatever the download has changed a fresh checksum.
Result<> check_copy(const std::string& key, const Buffer& bytes) {
  if (key.ends_with(layout::kPackSuffix)) return check_pack(bytes);
  if (key.ends_with(layout::kStripeSuffix)) return decode_stripe(bytes).map([](const Stripe& /*intact*/) {});
  return bytes.empty() ? Result<>() : check_envelope(bytes.span());
}

// kCorrupt if the file itself seems to be damaged.
Result<Buffer> read_checked(Store& store, const std::string& key) {
  constexpr int kMostReads = 3;
  std::optional<Buffer> last;
  for (int reads = 1;; ++reads) {
    Result<Buffer> bytes = store.read_all(key);
    if (!bytes) return bytes;
    // The checksums of an index can be found only from its manifest.
    if (key.ends_with(".index") && last && last->text() == bytes->text()) return bytes;
    const Result<> intact =
        key.ends_with(".index") ? damaged(key, "its reads differ") : check_copy(key, *bytes);
    if (intact || reads == kMostReads) return intact.and_then([&] { return bytes; });
    last = *bytes;
  }
}

}  // namespace

std::string aside(const RunId& run, const std::string& key) {
  return fmt::format(".removed/{:016x}/{}", static_cast<uint64_t>(run.uid), key);
}

Result<bool> write_run_file(Store& store, const RunId& run, const std::string& key, const WriteFile& write) {
  if (Result<bool> placed = write_in_folder(store, run, key, write); !placed || *placed) return placed;
  // The folder may have come back meanwhile, and its assembler have looked here already.
  return write(aside(run, key)).and_then([&] { return bring_back(store, run); }).map([](bool /*moved*/) {
    return false;
  });
}

// Others may have seen the file in the run's folder, and let their copies go. So it is kept.
Result<> withdraw_if_removed(RunFolder& folder, const std::string& key, const Buffer& contents) {
  const Result<> there = folder.check();
  if (there || !is_removal(there.error())) return there;
  Store& store = folder.whole_store();
  const Result<bool> may_clear = may_clear_stray(store, folder.run());
  if (!may_clear) return fail(may_clear.error());
  // Only its bytes tell it from a namesake's.
  if (!*may_clear && (contents.empty() || folder.check())) return there;
  const Result<Buffer> found = store.read_all(key);
  if (!found && found.error().code != Code::kNotFound) return fail(found.error());
  if (!found || found->text() != contents.text()) return there;
  return store.put(aside(folder.run(), key), {contents})
      .and_then([&] { return store.remove(key); })
      .and_then([&] { return bring_back(store, folder.run()); })
      .and_then([&](bool /*moved*/) { return there; });
}

Result<bool> has_files_aside(Store& store, const RunId& run) {
  return step_files_aside(store, run).map([](const std::vector<std::string>& keys) { return !keys.empty(); });
}

Result<bool> bring_back(Store& store, const RunId& run) {
  const Result<std::vector<std::string>> keys = step_files_aside(store, run);
  if (!keys) return fail(keys.error());
  for (const std::string& key : *keys) {
    const Result<bool> placed = write_in_folder(store, run, key, [&](const std::string& home) {
      return read_checked(store, aside(run, key)).and_then([&](const Buffer& bytes) {
        if (is_within(layout::steps_folder(run), home)) return store.put(home, {bytes});
        return store.create(home, {bytes}).map([](bool /*is_first*/) {});
      });
    });
    // Another helper has moved it. Or it is damaged, and must not be published in place of a good copy.
    if (!placed && is_damage(placed.error())) continue;
    if (!placed || !*placed) return placed;
    if (const Result<> removed = store.remove(aside(run, key)); !removed) return fail(removed.error());
  }
  return !keys->empty();
}

}  // namespace tp
