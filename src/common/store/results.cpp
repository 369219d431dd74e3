#include "common/store/results.hpp"

#include "common/format/envelope.hpp"
#include "common/format/layout.hpp"
#include "common/store/deletions.hpp"
#include "common/store/run_folder.hpp"

namespace tp {
namespace {

template <class T>
Result<T> read_wrapped(Store& store, const std::string& key, FileKind kind) {
  const auto bytes = store.read_all(key);
  if (!bytes) return fail(bytes.error());
  auto value = unwrap<T>(kind, bytes->span());
  if (!value) return damaged(key, value.error().message);
  return value;
}

}  // namespace

Result<bool> has_file(Store& store, const std::string& key) {
  const Result<Buffer> bytes = store.read_all(key);
  if (!bytes && bytes.error().code != Code::kNotFound) return fail(bytes.error());
  return bytes.has_value();
}

Result<std::map<uint64_t, uint64_t>> list_numbered(Store& store, const std::string& folder) {
  const auto entries = store.list(folder);
  if (!entries) return fail(entries.error());
  std::map<uint64_t, uint64_t> sizes;
  for (const StoreEntry& entry : *entries) {
    const auto number = layout::number_in(entry.name);
    if (number && !entry.is_folder) sizes.emplace_hint(sizes.end(), *number, entry.size);
  }
  return sizes;
}

Result<bool> is_run_deleted(Store& store, const RunId& run) {
  const Result<bool> deleted = identify_run(store, run).and_then([&](const RunId& id) {
    RunFolder folder(store, id);
    return has_file(folder, layout::deleted(id));
  });
  return !deleted && is_removal(deleted.error()) ? false : deleted;
}

Result<StepIndex> count_published(Store& store, const RunId& run) {
  return list_numbered(store, layout::manifest_folder(run)).map([](const auto& sizes) -> StepIndex {
    return sizes.empty() ? 0 : sizes.rbegin()->first + 1;
  });
}

Result<std::optional<Manifest>> read_manifest(Store& store, const Declaration& declaration, StepIndex step) {
  Result<std::optional<Manifest>> manifest = read_unchecked_manifest(store, declaration.id, step);
  if (!manifest || !*manifest) return manifest;
  const Result<> checked = check_manifest(declaration, **manifest);
  if (!checked) return damaged(layout::manifest(declaration.id, step), checked.error().message);
  return manifest;
}

Result<std::optional<Manifest>> read_unchecked_manifest(Store& store, const RunId& run, StepIndex step) {
  const std::string key = layout::manifest(run, step);
  const auto bytes = store.read_all(key);
  if (!bytes) return fail(bytes.error());
  if (bytes->empty()) {
    const Result<std::vector<StepIndex>> deleted = deleted_among(store, run, {&step, 1});
    if (!deleted) return fail(deleted.error());
    if (!deleted->empty()) return std::optional<Manifest>();
    return damaged(
        key, "it is empty, but the step was not deleted. If a `tidepool rm` was interrupted, repeat it");
  }
  auto manifest = unwrap<Manifest>(FileKind::kManifest, bytes->span());
  if (!manifest) return damaged(key, manifest.error().message);
  if (manifest->step != step) return damaged(key, "it is the manifest of another step");
  return std::optional(std::move(*manifest));
}

bool has_all_files(const Manifest& manifest, std::span<const StoreEntry> files) {
  return std::ranges::all_of(manifest.files, [&](const std::string& name) {
    const auto found = std::ranges::lower_bound(files, name, {}, &StoreEntry::name);
    return found != files.end() && found->name == name && !found->is_folder;
  });
}

Result<std::vector<PackEntry>> read_pack_index(Store& store, const std::string& key, uint64_t guess_bytes) {
  Result<Buffer> bytes;
  auto entries = walk_pack_index([&](uint64_t offset) {
    bytes = store.read(key, offset, guess_bytes);
    const size_t size = bytes ? envelope_size(FileKind::kPackIndex, bytes->span()).value_or(0) : 0;
    if (bytes && size > bytes->size()) bytes = store.read(key, offset, size);
    guess_bytes = std::min(guess_bytes, 4 * size);  // Sections are much alike.
    return bytes.map(&Buffer::span);
  });
  if (bytes && !entries) return damaged(key, entries.error().message);
  return entries;
}

Result<uint64_t> newest_generation(Store& store, const RunId& run) {
  return list_numbered(store, layout::ledger_folder(run)).map([](const auto& sizes) {
    return sizes.empty() ? 0 : sizes.rbegin()->first;
  });
}

Result<> mark_closed(Store& store, const RunId& run, const Closing& closing) {
  return RunFolder(store, run).put(layout::closed(run), {wrap(FileKind::kClosing, closing)});
}

Result<std::optional<Closing>> read_closing(Store& store, const RunId& run) {
  const Result<Closing> closing = read_wrapped<Closing>(store, layout::closed(run), FileKind::kClosing);
  if (!closing && !is_damage(closing.error())) return fail(closing.error());
  return closing ? std::optional(*closing) : std::nullopt;
}

Result<StoredSnapshot> read_newest_snapshot(Store& store, const RunId& run) {
  std::optional<uint64_t> vanished;
  while (true) {
    const Result<uint64_t> newest = newest_generation(store, run);
    if (!newest) return fail(newest.error());
    if (*newest == 0) return StoredSnapshot{};
    auto snapshot =
        read_wrapped<LedgerSnapshot>(store, layout::ledger(run, *newest), FileKind::kLedgerSnapshot);
    if (snapshot) return StoredSnapshot{*newest, std::move(*snapshot)};
    if (snapshot.error().code != Code::kNotFound || vanished >= *newest) return fail(snapshot.error());
    vanished = *newest;  // A newer one has taken its place since the listing.
  }
}

}  // namespace tp
