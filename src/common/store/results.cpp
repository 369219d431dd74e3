#include "common/store/results.hpp"

#include "common/format/envelope.hpp"
#include "common/format/layout.hpp"
#include "common/format/missing_value.hpp"
#include "common/store/deletions.hpp"
#include "common/store/keys.hpp"

namespace tp {
namespace {

tl::unexpected<Error> damaged(const std::string& key, std::string_view cause) {
  return fail(Code::kCorrupt, "{}: {}", key, cause);
}

template <class T>
Result<T> read_wrapped(Store& store, const std::string& key, FileKind kind) {
  const auto bytes = store.read_all(key);
  if (!bytes) return fail(bytes.error());
  auto value = unwrap<T>(kind, bytes->span());
  if (!value) return damaged(key, value.error().message);
  return value;
}

bool has_entry(const RunId& run, std::span<const StoreEntry> entries, const std::string& key) {
  return std::ranges::any_of(
      entries, [&](const StoreEntry& entry) { return key == layout::run_folder(run) + '/' + entry.name; });
}

bool has_ledger(const RunId& run, std::span<const StoreEntry> entries) {
  return has_entry(run, entries, layout::ledger_folder(run)) ||
         has_entry(run, entries, layout::epoch_folder(run)) || has_entry(run, entries, layout::closed(run)) ||
         has_entry(run, entries, layout::manifest_folder(run));
}

// Helpers that had not heard of a folder's removal may have written a little there since, but never what
// comes with the declaration.
Result<bool> was_declared(Store& store, const RunId& run) {
  const auto entries = store.list(layout::run_folder(run));
  if (!entries) return fail(entries.error());
  if (!has_ledger(run, *entries) && !has_entry(run, *entries, layout::steps_folder(run))) return false;
  if (has_entry(run, *entries, layout::intact(run))) return true;
  return has_file(store, layout::claim(run, 0)).and_then([&](bool claimed) {
    return claimed ? Result<bool>(true) : has_file(store, layout::manifest(run, 0));
  });
}

tl::unexpected<Error> lost_declaration(const RunId& run) {
  return damaged(layout::declaration(run),
                 "it is missing, although the run has other files. Restore it, or remove the run's folder");
}

Result<RunInfo> read_declaration(Store& store, const RunId& run) {
  const auto read = [&] {
    return read_wrapped<RunInfo>(store, layout::declaration(run), FileKind::kRunInfo);
  };
  Result<RunInfo> info = read();
  if (info || info.error().code != Code::kNotFound) return info;
  const Result<bool> declared = was_declared(store, run);
  if (!declared) return fail(declared.error());
  if (!*declared) return info;
  info = read();  // It may have been declared in between.
  if (info || info.error().code != Code::kNotFound) return info;
  return lost_declaration(run);
}

Result<RunInfo> create_declaration(Store& store, RunInfo mine) {
  const RunId& run = mine.declaration.id;
  mine.has_intact_mark = true;
  const Result<bool> created = store.create(layout::declaration(run), {wrap(FileKind::kRunInfo, mine)});
  if (!created) return fail(created.error());
  return *created ? mine : read_run_info(store, run.by_name());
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

Result<RunInfo> declare_run(Store& store, RunInfo mine) {
  const RunId& run = mine.declaration.id;
  Result<RunInfo> known = read_declaration(store, run);
  // Also if it is there, since its writer may have died before it was durable.
  if (known) return create_declaration(store, std::move(mine));
  if (known.error().code != Code::kNotFound) return known;
  // It would inherit the ledger of a run that was removed.
  const auto entries = store.list(layout::run_folder(run));
  if (!entries) return fail(entries.error());
  if (has_ledger(run, *entries) && !read_declaration(store, run)) return lost_declaration(run);
  return declare_new_run(store, std::move(mine));
}

Result<RunInfo> declare_new_run(Store& store, RunInfo mine) {
  for (const FieldSpec& field : mine.declaration.fields) {
    if (const Result<> exact = check_missing_value(field); !exact) return fail(exact.error());
  }
  return store.create(layout::intact(mine.declaration.id), {}).and_then([&](bool /*is_first*/) {
    return create_declaration(store, std::move(mine));
  });
}

Result<RunInfo> read_run_info(Store& store, const RunId& run) {
  const std::string key = layout::declaration(run);
  if (!check_key(key)) return fail(Code::kNotFound, "no run has so long a name");
  auto info = read_declaration(store, run);
  if (!info) return info;
  auto declaration = normalize(std::move(info->declaration));
  if (!declaration) return damaged(key, declaration.error().message);
  info->declaration = std::move(*declaration);
  // The folder names the run, so that it can be copied or renamed.
  RunId& id = info->declaration.id;
  id = {run.name, run.run, id.uid == uid_of_earlier_run(id) ? uid_of_earlier_run(run) : id.uid};
  if (!run.finds(id)) return fail(Code::kNotFound, "another run has taken the name {}", to_string(run));
  return info;
}

Result<std::vector<RunInfo>> list_runs(Store& store, const std::string& name) {
  std::vector<RunInfo> runs;
  if (!check_name("a name", name)) return runs;
  const auto entries = store.list(layout::name_folder(name));
  if (!entries) return fail(entries.error());
  for (const StoreEntry& entry : *entries) {
    const auto run = layout::unescape(entry.name);
    if (!entry.is_folder || !run) continue;
    auto info = read_run_info(store, {name, *run});
    if (!info && info.error().code == Code::kCorrupt &&
        has_file(store, layout::deleted({name, *run})).value_or(false))
      continue;
    if (info) {
      runs.push_back(std::move(*info));
    } else if (info.error().code != Code::kNotFound) {
      return fail(info.error());
    }
  }
  std::ranges::stable_sort(runs, {}, &RunInfo::sequence);
  return runs;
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
  auto bytes = store.read(key, 0, guess_bytes);
  if (!bytes) return fail(bytes.error());
  const size_t size = envelope_size(FileKind::kPackIndex, bytes->span()).value_or(0);
  if (size > bytes->size()) bytes = store.read(key, 0, size);
  if (!bytes) return fail(bytes.error());
  auto entries = decode_pack_index(bytes->span());
  if (!entries) return damaged(key, entries.error().message);
  return entries;
}

Result<uint64_t> newest_generation(Store& store, const RunId& run) {
  return list_numbered(store, layout::ledger_folder(run)).map([](const auto& sizes) {
    return sizes.empty() ? 0 : sizes.rbegin()->first;
  });
}

Result<> mark_closed(Store& store, const RunId& run, const Closing& closing) {
  return store.put(layout::closed(run), {wrap(FileKind::kClosing, closing)});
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
