#include "common/store/declarations.hpp"

#include "common/format/layout.hpp"
#include "common/format/missing_value.hpp"
#include "common/store/keys.hpp"
#include "common/store/results.hpp"
#include "common/store/run_order.hpp"

namespace tp {
namespace {

using Entries = std::vector<StoreEntry>;

struct Pointer {
  RunUid uid;
  MSGPACK_DEFINE(uid)
  // Above that of any declaration which earlier releases read, so that they refuse the run.
  [[nodiscard]] static uint16_t format_version() { return 5; }
};

template <class T>
bool is_not_found(const Result<T>& found) {
  return !found && found.error().code == Code::kNotFound;
}

bool has_entry(const Entries& entries, const std::string& key) {
  return std::ranges::count(entries, key.substr(key.rfind('/') + 1), &StoreEntry::name) > 0;
}

// A request that was on its way when the folder was removed may have left a file there, but not together with
// `intact`, which comes with the declaration. The first releases wrote none.
Result<bool> was_declared(Store& store, const RunId& run, const Entries& entries) {
  const std::array signs{layout::ledger_folder(run), layout::epoch_folder(run), layout::closed(run),
                         layout::manifest_folder(run), layout::steps_folder(run)};
  if (std::ranges::none_of(signs, [&](const std::string& key) { return has_entry(entries, key); }))
    return false;
  if (has_entry(entries, layout::intact(run))) return true;
  if (layout::run_folder(run) != layout::home_folder(run)) return false;
  return has_file(store, layout::claim(run, 0)).and_then([&](bool claimed) {
    return claimed ? Result<bool>(true) : has_file(store, layout::manifest(run, 0));
  });
}

Result<bool> was_declared(Store& store, const RunId& run) {
  return store.list(layout::run_folder(run)).and_then([&](const Entries& entries) {
    return was_declared(store, run, entries);
  });
}

// The run that the other files under a name belong to, if any. A uid shows only if it names their folder.
Result<std::optional<RunId>> run_by_its_files(Store& store, const RunId& name, const Entries& entries) {
  for (const StoreEntry& entry : entries) {
    const std::optional<RunUid> uid = layout::uid_in(entry.name);
    if (!uid) continue;
    const RunId run{name.name, name.run, *uid};
    const Result<bool> declared = was_declared(store, run);
    if (!declared) return fail(declared.error());
    if (*declared) return run;
  }
  return was_declared(store, name, entries).map([&](bool declared) {
    return declared ? std::optional(name) : std::nullopt;
  });
}

Result<std::optional<RunId>> run_by_its_files(Store& store, const RunId& run) {
  const RunId name = without_uid_in_name(run).by_name();
  return store.list(layout::home_folder(name)).and_then([&](const Entries& entries) {
    return run_by_its_files(store, name, entries);
  });
}

tl::unexpected<Error> lost(const std::string& key) {
  return damaged(key,
                 "it is missing, although the run has other files. Restore it, or remove the run's folder");
}

tl::unexpected<Error> name_is_taken(const RunId& run) {
  return fail(Code::kNotFound, "another run has taken the name {}", to_string(run));
}

// For the file NAME/RUN/declaration, once a read has found it absent. kCorrupt if it should be there.
Result<Buffer> look_again_at_name(Store& store, const RunId& run, const Error& absence) {
  const RunId name = without_uid_in_name(run).by_name();
  const std::string key = layout::pointer(name, 0);
  const Result<Entries> entries = store.list(layout::home_folder(name));
  if (!entries) return fail(entries.error());
  const Result<std::optional<RunId>> declared =
      has_entry(*entries, key) ? std::nullopt : run_by_its_files(store, name, *entries);
  if (!declared) return fail(declared.error());
  if (!*declared && !has_entry(*entries, key)) return fail(absence);
  Result<Buffer> bytes = store.read_all(key);  // It may have been declared in between.
  return is_not_found(bytes) && *declared ? lost(key) : bytes;
}

// Of a run whose uid is known.
Result<Buffer> read_declaration(Store& store, const RunId& run) {
  const std::string key = layout::declaration(run);
  if (!check_key(key)) return fail(Code::kNotFound, "no run has so long a name");
  Result<Buffer> bytes = store.read_all(key);
  if (!is_not_found(bytes)) return bytes;
  if (!run.uid.has_own_folder()) return look_again_at_name(store, run, bytes.error());
  const Result<bool> declared = was_declared(store, run);
  if (!declared) return fail(declared.error());
  if (!*declared) return bytes;
  bytes = store.read_all(key);  // Its folder may have come back in between.
  return is_not_found(bytes) ? lost(key) : bytes;
}

std::optional<RunUid> uid_in_pointer(const Buffer& bytes) {
  const Result<Pointer> pointer = unwrap<Pointer>(FileKind::kPointer, bytes.span());
  return pointer && pointer->uid.has_own_folder() ? std::optional(pointer->uid) : std::nullopt;
}

Result<RunInfo> decode_declaration(const RunId& run, const Buffer& bytes) {
  if (!run.uid.has_own_folder() && uid_in_pointer(bytes)) return name_is_taken(run);
  const std::string key = layout::declaration(run);
  Result<RunInfo> info = unwrap<RunInfo>(FileKind::kRunInfo, bytes.span());
  if (!info) return damaged(key, info.error().message);
  auto declaration = normalize(std::move(info->declaration));
  if (!declaration) return damaged(key, declaration.error().message);
  info->declaration = std::move(*declaration);
  // The folder names the run, so that it can be copied or renamed.
  RunId& id = info->declaration.id;
  // A simulation's folder has been taken for a store.
  if (run.uid == RunUid::kUnknown && id.uid.has_own_folder() && layout::uid_in(run.run) == id.uid)
    return fail(Code::kNotFound, "the store has no run {}", to_string(run));
  if ((id.uid.has_own_folder() || run.uid.has_own_folder()) && id.uid != run.uid)
    return damaged(key, "it is the declaration of another run");
  id = {run.name, run.run, id.uid == uid_of_earlier_run(id) ? uid_of_earlier_run(run) : id.uid};
  if (!info->knows_nesting && !id.uid.has_own_folder())
    id.uid = RunUid::of_earlier_release(untagged(static_cast<uint64_t>(id.uid)));
  if (!run.finds(id)) return name_is_taken(run);
  return info;
}

Result<RunInfo> run_info_from(Store& store, const RunId& run, const Result<Buffer>& bytes) {
  Result<RunInfo> info = bytes.and_then([&](const Buffer& read) { return decode_declaration(run, read); });
  if (info || info.error().code != Code::kCorrupt || run.uid.has_own_folder()) return info;
  // The damaged file may be a namesake's.
  const Result<std::optional<RunId>> found = run_by_its_files(store, run);
  if (!found) return fail(found.error());
  if (layout::run_folder(found->value_or(run)) != layout::run_folder(run)) return name_is_taken(run);
  return info;
}

// What a look at a name finds before it follows any pointer.
struct Pointers {
  std::vector<uint64_t> numbers;  // Highest first.
  Result<Buffer> first;           // Pointer 0.

  [[nodiscard]] uint64_t next() const { return numbers.empty() ? 0 : numbers.front() + 1; }
};

// With `home`, it also gives the entries of the name's folder, which mostly spare a listing of the pointers.
Result<Pointers> list_pointers(Store& store, const RunId& name, Entries* home = nullptr) {
  Pointers pointers;
  const std::string key = layout::pointer(name, 0);
  if (!check_key(key)) return pointers;
  const Result<> looked = store.overlap(2, [&](size_t index) -> Result<> {
    if (index == 0) {
      pointers.first = store.read_all(key);
      return {};
    }
    if (home != nullptr) {
      Result<Entries> entries = store.list(layout::home_folder(name));
      if (!entries) return fail(entries.error());
      *home = std::move(*entries);
      if (!has_entry(*home, layout::pointer_folder(name))) return {};
    }
    return list_numbered(store, layout::pointer_folder(name)).map([&](const auto& sizes) {
      for (const auto& [number, size] : sizes) pointers.numbers.insert(pointers.numbers.begin(), number);
    });
  });
  if (!looked) return fail(looked.error());
  if (is_not_found(pointers.first)) pointers.first = look_again_at_name(store, name, pointers.first.error());
  if (!pointers.first && !is_damage(pointers.first.error())) return fail(pointers.first.error());
  // Beside later pointers, its loss hides nothing that counts.
  if (pointers.first || (pointers.numbers.empty() && !is_not_found(pointers.first)))
    pointers.numbers.push_back(0);
  return pointers;
}

struct Named {
  RunId id;  // Only the name, if the pointer is damaged.
  Result<RunInfo> info;
};

// kNotFound for a pointer that is no run's.
Named follow(Store& store, const RunId& name, const Pointers& pointers, uint64_t number) {
  const std::string key = layout::pointer(name, number);
  const Result<Buffer> bytes = number == 0 ? pointers.first : store.read_all(key);
  if (!bytes) return {name, fail(bytes.error())};
  if (const std::optional<RunUid> uid = uid_in_pointer(*bytes)) {
    const RunId run{name.name, name.run, *uid};
    return {run, read_run_info(store, run)};
  }
  if (number > 0) return {name, damaged(key, "the pointer to the run is damaged")};
  Result<RunInfo> earlier = decode_declaration(name, *bytes);
  return {earlier ? earlier->declaration.id : name, std::move(earlier)};
}

Named find_current(Store& store, const RunId& name, const Result<Pointers>& pointers) {
  if (!pointers) return {name, fail(pointers.error())};
  for (const uint64_t number : pointers->numbers) {
    if (Named named = follow(store, name, *pointers, number); !is_not_found(named.info)) return named;
  }
  return {name, fail(Code::kNotFound, "the store has no run {}", to_string(name))};
}

Result<bool> create_pointer(Store& store, const RunId& run, uint64_t number) {
  return store.create(layout::pointer(run, number), {wrap(FileKind::kPointer, Pointer{run.uid})});
}

// Their writer may have died before they were durable.
Result<> sync_pointers(Store& store, const RunId& name, const Pointers& pointers) {
  return store.sync(layout::home_folder(name)).and_then([&] {
    return pointers.next() > 1 ? store.sync(layout::pointer_folder(name)) : Result<>();
  });
}

// The envelope's header has a checksum of the rest.
uint64_t fingerprint_of(const Buffer& declaration) {
  return checksum(declaration.span().first(std::min(declaration.size(), kEnvelopeHeaderBytes)));
}

Result<uint64_t> check_uid(Store& store, const RunId& run, uint64_t fingerprint) {
  if (run.uid == RunUid::kUnknown) {
    const Result<RunInfo> info = read_run_info(store, run);
    if (info || info.error().code == Code::kCorrupt) return 0;
    return fail(is_not_found(info) ? removed_error(run) : info.error());
  }
  if (fingerprint != 0) {
    const Result<Buffer> start = store.read(layout::declaration(run), 0, kEnvelopeHeaderBytes);
    if (start && fingerprint_of(*start) == fingerprint) return fingerprint;
    if (!start && !is_not_found(start)) return fail(start.error());
  }
  const Result<Buffer> bytes = read_declaration(store, run);
  const Result<RunInfo> info = run_info_from(store, run, bytes);
  if (info) return fingerprint_of(*bytes);
  if (info.error().code == Code::kCorrupt) return 0;
  return fail(is_not_found(info) ? removed_error(run) : info.error());
}

Result<> prepare_to_write(RunInfo& mine) {
  for (const FieldSpec& field : mine.declaration.fields) {
    if (const Result<> exact = check_missing_value(field); !exact) return exact;
  }
  if (!mine.declaration.id.uid.has_own_folder()) return fail(Code::kInvalid, "a new run needs a new uid");
  mine.has_intact_mark = true;
  mine.knows_nesting = true;
  return {};
}

// Each round is lost only to a pointer that has appeared meanwhile, and is no run's.
constexpr int kMostRounds = 16;

tl::unexpected<Error> name_is_contested(const RunId& run) {
  return fail(Code::kUnavailable, "others keep changing {}", layout::home_folder(run));
}

// Unpacking an archive over a name's folder replaces the pointer of the run that was there.
Result<> add_runs_without_pointer(Store& store, const RunId& name, const Entries& home,
                                  const std::set<RunUid>& named, std::vector<RunInfo>& runs) {
  for (const StoreEntry& entry : home) {
    const std::optional<RunUid> uid = layout::uid_in(entry.name);
    if (runs.empty() || !uid || !uid->has_own_folder() || named.contains(*uid)) continue;
    const RunId run{name.name, name.run, *uid};
    const Result<bool> declared = was_declared(store, run);
    if (!declared) return fail(declared.error());
    if (!*declared) continue;
    Result<RunInfo> info = read_run_info(store, run);
    if (!info && !is_damage(info.error())) return fail(info.error());
    // It may have got the name only now.
    const Result<RunId> current = identify_run(store, name);
    if (!current) return fail(current.error());
    if (!info || *current != runs.back().declaration.id) continue;
    info->declaration.id = with_uid_in_name(run);
    runs.insert(runs.begin(), std::move(*info));
  }
  return {};
}

}  // namespace

Result<RunInfo> write_declaration(Store& store, RunInfo mine) {
  const RunId& run = mine.declaration.id;
  const auto write = [&](size_t index) {
    return index == 0 ? store.put(layout::intact(run), {})
                      : store.put(layout::declaration(run), {wrap(FileKind::kRunInfo, mine)});
  };
  return prepare_to_write(mine).and_then([&] { return store.overlap(2, write); }).map([&] {
    return std::move(mine);
  });
}

Result<RunInfo> find_or_write_declaration(Store& store, RunInfo mine) {
  const RunId name = mine.declaration.id.by_name();
  const Result<Pointers> pointers = list_pointers(store, name);
  Result<RunInfo> info = find_current(store, name, pointers).info;
  if (is_not_found(info)) return write_declaration(store, std::move(mine));
  if (!info) return info;
  return sync_pointers(store, name, *pointers).and_then([&] { return std::move(info); });
}

// The look comes after the declaration. So if the folder is replaced after it, the pointer is no run's.
Result<RunInfo> claim_run_name(Store& store, const RunInfo& mine, bool had_no_folder) {
  const RunId& run = mine.declaration.id;
  for (int round = 0; round < kMostRounds; ++round) {
    const Result<Pointers> pointers =
        had_no_folder && round == 0 ? Pointers() : list_pointers(store, run.by_name());
    Named current = find_current(store, run.by_name(), pointers);
    if (current.info) {
      if (current.id != run) std::ignore = discard_declaration(store, run);  // Alone, it means nothing.
      return sync_pointers(store, run, *pointers).and_then([&] { return std::move(current.info); });
    }
    if (!is_not_found(current.info)) return current.info;
    const Result<bool> created = create_pointer(store, run, pointers->next());
    if (!created) return fail(created.error());
    if (*created) return mine;
  }
  return name_is_contested(run);
}

Result<> discard_declaration(Store& store, const RunId& run) {
  return store.remove(layout::declaration(run)).and_then([&] { return store.remove(layout::intact(run)); });
}

Result<> confirm_run_name(Store& store, const RunId& run) {
  const Result<Pointers> pointers = list_pointers(store, run.by_name());
  const Named current = find_current(store, run.by_name(), pointers);
  if (is_not_found(current.info))
    return fail(Code::kUnavailable, "{} has yet to get its name", to_string(run));
  if (!current.info) return fail(current.info.error());
  if (!run.finds(current.id)) return name_is_taken(run);
  return sync_pointers(store, run, *pointers);
}

Result<RunInfo> declare_run(Store& store, RunInfo mine) {
  const RunId run = mine.declaration.id;
  return find_or_write_declaration(store, std::move(mine)).and_then([&](RunInfo&& info) {
    return info.declaration.id == run ? claim_run_name(store, info) : std::move(info);
  });
}

Result<RunInfo> declare_with_uid(Store& store, RunInfo mine) {
  const RunId run = mine.declaration.id;
  Result<RunInfo> info = read_run_info(store, run);
  if (info) return store.sync(layout::run_folder(run)).and_then([&] { return std::move(info); });
  if (!is_not_found(info)) return info;
  return prepare_to_write(mine)
      .and_then([&] { return store.create(layout::intact(run), {}); })
      .and_then([&](bool /*is_first*/) {
        return store.create(layout::declaration(run), {wrap(FileKind::kRunInfo, mine)});
      })
      .and_then([&](bool is_first) { return is_first ? std::move(mine) : read_run_info(store, run); });
}

// The pointers are listed before the question, so a caller that is late finds its number taken.
Result<> take_over_name(Store& store, const RunId& run, const std::function<Result<bool>()>& is_due) {
  for (int round = 0; round < kMostRounds; ++round) {
    Result<Pointers> pointers = list_pointers(store, run.by_name());
    const Named current = find_current(store, run.by_name(), pointers);
    if (!current.info && !is_damage(current.info.error())) return fail(current.info.error());
    if (current.id == run) return sync_pointers(store, run, *pointers);
    const Result<bool> due = is_due();
    if (!due) return fail(due.error());
    if (!*due) return fail(Code::kConflict, "the name {} is for another run now", to_string(run));
    if (current.id.uid != RunUid::kUnknown) std::ignore = store.put(layout::replaced(current.id), {});
    const bool lacks_first = pointers->next() == 1 && !pointers->first;
    const Result<bool> created = create_pointer(store, run, lacks_first ? 0 : pointers->next());
    if (created != false) return created.map([](bool /*it_was*/) {});
  }
  return name_is_contested(run);
}

Result<> replace_earlier_declaration(Store& store, const RunId& run) {
  return store.put(layout::pointer(run, 0), {wrap(FileKind::kPointer, Pointer{run.uid})});
}

Result<RunInfo> read_run_info(Store& store, const RunId& run) {
  if (run.uid == RunUid::kUnknown) return find_current(store, run, list_pointers(store, run)).info;
  return run_info_from(store, run, read_declaration(store, run));
}

Result<std::vector<RunInfo>> runs_that_had_name(Store& store, const RunId& name) {
  Entries home;
  const Result<Pointers> pointers = list_pointers(store, name, &home);
  if (!pointers) return fail(pointers.error());
  std::vector<RunInfo> runs;
  std::set<RunUid> seen;
  for (const uint64_t number : pointers->numbers) {
    Named named = follow(store, name, *pointers, number);
    if (is_not_found(named.info) || !seen.insert(named.id.uid).second) continue;
    const bool is_current = seen.size() == 1;
    if (named.info) {
      if (!is_current) named.info->declaration.id = with_uid_in_name(named.id);
      runs.insert(runs.begin(), std::move(*named.info));
    } else if (named.info.error().code != Code::kCorrupt ||
               (is_current && !is_run_deleted(store, named.id).value_or(false))) {
      return fail(named.info.error());  // A damaged run that has been replaced is no longer needed.
    }
  }
  return add_runs_without_pointer(store, name, home, seen, runs).map([&] { return std::move(runs); });
}

Result<std::vector<RunInfo>> list_runs(Store& store, const std::string& name) {
  std::vector<RunInfo> runs;
  if (!check_name("a name", name)) return runs;
  const auto entries = store.list(layout::name_folder(name));
  if (!entries) return fail(entries.error());
  std::vector<std::vector<RunInfo>> found(entries->size());
  const Result<> read = store.overlap(entries->size(), [&](size_t at) -> Result<> {
    const auto run = layout::unescape((*entries)[at].name);
    if (!(*entries)[at].is_folder || !run) return {};
    return runs_that_had_name(store, {name, *run}).map([&](std::vector<RunInfo>&& some) {
      found[at] = std::move(some);
    });
  });
  if (!read) return fail(read.error());
  for (std::vector<RunInfo>& some : found) std::ranges::move(some, std::back_inserter(runs));
  return sort_by_age(store, runs).map([&] { return std::move(runs); });
}

Result<RunInfo> find_listed_run(Store& store, const RunId& name) {
  Result<RunInfo> info = read_run_info(store, name);
  const size_t tilde = name.run.rfind('~');
  if (!is_not_found(info) || tilde == std::string::npos) return info;
  return runs_that_had_name(store, {name.name, name.run.substr(0, tilde)})
      .and_then([&](const std::vector<RunInfo>& runs) {
        const auto run =
            std::ranges::find(runs, name.run, [](const RunInfo& one) { return one.declaration.id.run; });
        return run != runs.end() ? *run : info;
      });
}

Result<RunId> identify_run(Store& store, const RunId& name) {
  if (name.uid != RunUid::kUnknown) return name;
  const Named current = find_current(store, name, list_pointers(store, name));
  if (!current.info && !is_damage(current.info.error())) return fail(current.info.error());
  if (current.id != name || is_not_found(current.info)) return current.id;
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
  if (!found) return is_removal(found.error()) ? Result<bool>(false) : fail(found.error());
  const auto later = list_numbered(store, layout::pointer_folder(run));
  if (!later || later->empty()) return later.map([](const auto& /*none*/) { return true; });
  const Named current = find_current(store, run.by_name(), list_pointers(store, run.by_name()));
  if (!current.info && !is_damage(current.info.error())) return fail(current.info.error());
  return current.id.uid == RunUid::kUnknown || run.finds(current.id);
}

Result<bool> is_folder_store(Store& store) {
  if (store.shards().value_or(nullptr) != nullptr) return false;
  return store.root().map([](const StoreRoot* root) { return root != nullptr; });
}

}  // namespace tp
