#include "common/store/declarations.hpp"

#include "common/format/layout.hpp"
#include "common/format/missing_value.hpp"
#include "common/store/keys.hpp"
#include "common/store/results.hpp"

namespace tp {
namespace {

using Entries = std::vector<StoreEntry>;

bool has_entry(const RunId& run, const Entries& entries, const std::string& key) {
  return std::ranges::any_of(
      entries, [&](const StoreEntry& entry) { return key == layout::run_folder(run) + '/' + entry.name; });
}

bool has_ledger(const RunId& run, const Entries& entries) {
  return has_entry(run, entries, layout::ledger_folder(run)) ||
         has_entry(run, entries, layout::epoch_folder(run)) || has_entry(run, entries, layout::closed(run)) ||
         has_entry(run, entries, layout::manifest_folder(run));
}

// A request that was on its way when the folder was removed may have left a file there, but not `intact`,
// which comes with the declaration. Earlier releases wrote none.
Result<bool> was_declared(Store& store, const RunId& run, const Entries& entries) {
  if (!has_ledger(run, entries) && !has_entry(run, entries, layout::steps_folder(run))) return false;
  if (has_entry(run, entries, layout::intact(run))) return true;
  const Result<bool> may_be_late = is_nested(run.uid) ? true : is_name_used(store, run);
  if (!may_be_late || *may_be_late) return may_be_late.map(std::logical_not());
  return has_file(store, layout::claim(run, 0)).and_then([&](bool claimed) {
    return claimed ? Result<bool>(true) : has_file(store, layout::manifest(run, 0));
  });
}

// The run that the folder's other files belong to, if any. Only a nested one's uid shows.
Result<std::optional<RunId>> run_by_its_files(Store& store, const RunId& name) {
  const Result<Entries> entries = store.list(layout::home_folder(name));
  if (!entries) return fail(entries.error());
  for (const StoreEntry& entry : *entries) {
    const std::optional<RunUid> uid = layout::uid_in(entry.name);
    if (!uid) continue;
    const RunId nested{name.name, name.run, *uid};
    const Result<bool> declared = store.list(layout::run_folder(nested)).and_then([&](const Entries& own) {
      return was_declared(store, nested, own);
    });
    if (!declared) return fail(declared.error());
    if (*declared) return nested;
  }
  return was_declared(store, name.by_name(), *entries).map([&](bool declared) {
    return declared ? std::optional(name.by_name()) : std::nullopt;
  });
}

tl::unexpected<Error> lost_declaration(const RunId& run) {
  return damaged(layout::declaration(run),
                 "it is missing, although the run has other files. Restore it, or remove the run's folder");
}

tl::unexpected<Error> name_is_taken(const RunId& run) {
  return fail(Code::kNotFound, "another run has taken the name {}", to_string(run));
}

Result<Buffer> read_declaration(Store& store, const RunId& run) {
  const std::string key = layout::declaration(run);
  if (!check_key(key)) return fail(Code::kNotFound, "no run has so long a name");
  Result<Buffer> bytes = store.read_all(key);
  if (bytes || bytes.error().code != Code::kNotFound) return bytes;
  const Result<std::optional<RunId>> declared = run_by_its_files(store, run);
  if (!declared) return fail(declared.error());
  if (!*declared) return bytes;
  bytes = store.read_all(key);  // It may have been declared in between.
  if (bytes || bytes.error().code != Code::kNotFound) return bytes;
  return lost_declaration(run);
}

Result<RunInfo> decode_declaration(const RunId& run, const Buffer& bytes) {
  const std::string key = layout::declaration(run);
  Result<RunInfo> info = unwrap<RunInfo>(FileKind::kRunInfo, bytes.span());
  if (!info) return damaged(key, info.error().message);
  auto declaration = normalize(std::move(info->declaration));
  if (!declaration) return damaged(key, declaration.error().message);
  info->declaration = std::move(*declaration);
  // The folder names the run, so that it can be copied or renamed.
  RunId& id = info->declaration.id;
  id = {run.name, run.run, id.uid == uid_of_earlier_run(id) ? uid_of_earlier_run(run) : id.uid};
  if (!info->knows_nesting) id.uid = as_plain(id.uid);
  if (!run.finds(id)) return name_is_taken(run);
  return info;
}

Result<RunInfo> run_info_from(Store& store, const RunId& run, const Result<Buffer>& bytes) {
  Result<RunInfo> info = bytes.and_then([&](const Buffer& read) { return decode_declaration(run, read); });
  if (info || info.error().code != Code::kCorrupt || run.uid == RunUid::kUnknown) return info;
  const Result<std::optional<RunId>> found = run_by_its_files(store, run);
  if (!found) return fail(found.error());
  if (layout::run_folder(found->value_or(run)) != layout::run_folder(run)) return name_is_taken(run);
  return info;
}

// The envelope's header has a checksum of the rest.
uint64_t fingerprint_of(const Buffer& declaration) {
  return checksum(declaration.span().first(std::min(declaration.size(), kEnvelopeHeaderBytes)));
}

Result<uint64_t> check_uid(Store& store, const RunId& run, uint64_t fingerprint) {
  if (fingerprint != 0) {
    const Result<Buffer> start = store.read(layout::declaration(run), 0, kEnvelopeHeaderBytes);
    if (start && fingerprint_of(*start) == fingerprint) return fingerprint;
    if (!start && start.error().code != Code::kNotFound) return fail(start.error());
  }
  const Result<Buffer> bytes = read_declaration(store, run);
  const Result<RunInfo> info = run_info_from(store, run, bytes);
  if (info) return fingerprint_of(*bytes);
  if (info.error().code == Code::kCorrupt) return 0;
  return fail(info.error().code == Code::kNotFound ? removed_error(run) : info.error());
}

Result<RunInfo> create_declaration(Store& store, RunInfo mine, bool nests) {
  for (const FieldSpec& field : mine.declaration.fields) {
    if (const Result<> exact = check_missing_value(field); !exact) return fail(exact.error());
  }
  RunId& run = mine.declaration.id;
  run.uid = nests ? as_nested(run.uid) : as_plain(run.uid);
  mine.has_intact_mark = true;
  mine.knows_nesting = true;
  const Result<bool> created = store.create(layout::intact(run), {}).and_then([&](bool /*is_first*/) {
    return store.create(layout::declaration(run), {wrap(FileKind::kRunInfo, mine)});
  });
  if (!created) return fail(created.error());
  if (*created) return mine;
  Result<RunInfo> first = read_run_info(store, run.by_name());
  if (first && layout::intact(first->declaration.id) != layout::intact(run) && nests)
    std::ignore = store.remove(layout::intact(run));  // Alone, it means nothing.
  return first;
}

// Somebody may still hold what is left of a removed run's folder, so the new run gets another.
Result<RunInfo> declare_among_remains(Store& store, RunInfo mine) {
  const RunId name = mine.declaration.id.by_name();
  const Result<bool> is_used = is_name_used(store, name);
  if (!is_used) return fail(is_used.error());
  if (*is_used) return create_declaration(store, std::move(mine), true);
  const Result<Entries> entries = store.list(layout::home_folder(name));
  if (!entries) return fail(entries.error());
  if (has_ledger(name, *entries) && !read_declaration(store, name)) return lost_declaration(name);
  if (entries->empty() && is_folder_store(store).value_or(false))
    std::ignore = store.remove(layout::home_folder(name));
  const bool has_remains = std::ranges::any_of(*entries, [&](const StoreEntry& entry) {
    return !entry.name.starts_with('.') && !has_entry(name, {entry}, layout::intact(name));
  });
  return create_declaration(store, std::move(mine), has_remains);
}

}  // namespace

Result<RunInfo> declare_run(Store& store, RunInfo mine) {
  const RunId name = mine.declaration.id.by_name();
  Result<RunInfo> info = read_run_info(store, name);
  // Its writer may have died before it was durable.
  if (const Result<> synced = info ? store.sync(layout::home_folder(name)) : Result<>(); !synced)
    return fail(synced.error());
  if (!info && info.error().code == Code::kNotFound) info = declare_among_remains(store, std::move(mine));
  if (!info) return info;
  return mark_name_used(store, info->declaration.id).and_then([&] { return std::move(info); });
}

Result<RunInfo> declare_new_run(Store& store, RunInfo mine, bool is_name_used) {
  return create_declaration(store, std::move(mine), is_name_used);
}

Result<RunInfo> read_run_info(Store& store, const RunId& run) {
  return run_info_from(store, run, read_declaration(store, run));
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
    if (!info && info.error().code == Code::kCorrupt && is_run_deleted(store, {name, *run}).value_or(false))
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

Result<RunId> identify_run(Store& store, const RunId& name) {
  if (name.uid != RunUid::kUnknown) return name;
  const Result<RunInfo> info = read_run_info(store, name);
  if (info) return info->declaration.id;
  if (info.error().code == Code::kNotFound) return name;
  if (info.error().code != Code::kCorrupt) return fail(info.error());
  return run_by_its_files(store, name).map([&](const std::optional<RunId>& run) {
    return run.value_or(name);
  });
}

Result<uint64_t> check_declaration(Store& store, const RunId& run, uint64_t fingerprint) {
  return check_uid(store, run, fingerprint).and_then([&](uint64_t found) {
    return store.check_copy(run).map([&] { return found; });
  });
}

Result<bool> is_in_store(Store& store, const RunId& run) {
  const Result<uint64_t> found = check_declaration(store, run);
  if (!found && !is_removal(found.error())) return fail(found.error());
  return found.has_value();
}

Result<bool> is_folder_store(Store& store) {
  if (store.parts().size() > 1) return false;
  return store.root().map([](const StoreRoot* root) { return root != nullptr; });
}

Result<bool> is_name_used(Store& store, const RunId& run) {
  return is_folder_store(store).and_then([&](bool is_folder) {
    return is_folder ? Result<bool>(false) : has_file(store, layout::used_name(run));
  });
}

Result<> mark_name_used(Store& store, const RunId& run, bool is_likely_new) {
  const Result<bool> is_folder = is_folder_store(store);
  if (!is_folder) return fail(is_folder.error());
  if (*is_folder || is_nested(run.uid)) return {};
  const std::string mark = layout::used_name(run);
  return (is_likely_new ? false : has_file(store, mark)).and_then([&](bool is_there) {
    return is_there ? Result<>() : store.put(mark, {});
  });
}

}  // namespace tp
