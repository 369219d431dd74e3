#include "common/store/upkeep_files.hpp"

#include "common/format/layout.hpp"
#include "common/store/keys.hpp"
#include "common/store/results.hpp"

namespace tp {
namespace {

std::string later_rules_folder(const RunId& run) { return layout::run_folder(run) + "/expiries"; }
std::string rule_key(const RunId& run, uint64_t change) {
  return change == 1 ? layout::run_folder(run) + "/expiry"
                     : fmt::format("{}/{:012}", later_rules_folder(run), change);
}
std::string rule_key(const std::string& user) { return ".upkeep/users/" + layout::escape(user); }

Result<Expiry> read_rule(Store& store, const std::string& key, std::optional<Expiry> otherwise) {
  const Result<Buffer> bytes = store.read_all(key);
  if (!bytes && bytes.error().code == Code::kNotFound && otherwise) return *otherwise;
  if (!bytes) return fail(bytes.error());
  Result<Expiry> rule = unwrap<Expiry>(FileKind::kExpiry, bytes->span());
  const Result<> sound = rule.and_then(check_expiry);
  return sound ? rule : fail(Code::kCorrupt, "{}: {}", key, sound.error().message);
}

Result<> write_rule(Store& store, const std::string& key, const Expiry& expiry) {
  return check_expiry(expiry).and_then([&] { return store.put(key, {wrap(FileKind::kExpiry, expiry)}); });
}

std::string late_date_key(const RunId& run, StepIndex step) {
  return fmt::format("{}/{:012}", late_dates_folder(run), step);
}

// Release 0.3.0 knows only a run's first file, and replaces it. So that is the latest unless it is a copy.
struct FirstRule : Expiry {
  std::optional<Expiry> replaced;  // If it is one: the first rule.
  MSGPACK_DEFINE(after_seconds, keep_last, replaced)
};

Result<FirstRule> read_first_file(Store& store, const RunId& run) {
  return store.read_all(rule_key(run, 1)).and_then([&](const Buffer& bytes) {
    return unwrap<FirstRule>(FileKind::kExpiry, bytes.span()).map_error([&](const Error& error) {
      return Error{error.code, fmt::format("{}: {}", rule_key(run, 1), error.message)};
    });
  });
}

Result<Expiry> read_latest_rule(Store& store, const RunId& run, uint64_t changes) {
  return (changes == 1 ? FirstRule() : read_first_file(store, run)).and_then([&](const FirstRule& first) {
    return read_rule(store, rule_key(run, first.replaced ? changes : 1), std::nullopt);
  });
}

// Gives the rule that has become that change.
Result<Expiry> propose_rule(Store& store, const RunId& run, const RunRule& rule) {
  const Result<FirstRule> won =
      first_of(store, rule_key(run, rule.changes), FileKind::kExpiry, FirstRule{rule.expiry});
  if (!won) return fail(won.error());
  const Expiry winner = won->replaced.value_or(*won);
  if (rule.changes == 1 || winner != rule.expiry) return winner;
  const Result<FirstRule> read = read_first_file(store, run);
  if (!read && !is_damage(read.error())) return fail(read.error());
  const FirstRule first = read.value_or(FirstRule());
  const FirstRule copy{winner, first.replaced.value_or(first)};
  return store.put(rule_key(run, 1), {wrap(FileKind::kExpiry, copy)}).map([&] { return winner; });
}

Result<> announce_new_rule(Store& store) { return store.put(kUpkeepChanged, {Buffer(random_name())}); }

// A damaged run hides no other.
Result<> enlist_runs_of(Store& store, const std::string& name, const std::string& user) {
  const Result<std::vector<StoreEntry>> entries = store.list(layout::name_folder(name));
  if (!entries) return fail(entries.error());
  return store.overlap(entries->size(), [&](size_t at) -> Result<> {
    const std::optional<std::string> run = layout::unescape((*entries)[at].name);
    if (!run || !(*entries)[at].is_folder) return {};
    const Result<std::vector<RunInfo>> runs = runs_that_had_name(store, {name, *run});
    if (!runs) return is_damage(runs.error()) ? Result<>() : fail(runs.error());
    Result<> done;
    for (const RunInfo& info : *runs) {
      if (done && info.owner == user)
        done = enlist_for_upkeep(store, without_uid_in_name(info.declaration.id));
    }
    return done;
  });
}

}  // namespace

std::string note_name(const RunId& run) {
  const Digest digest = digest_of(bytes_of(serialize(run)));
  return fmt::format("{:016x}{:016x}", digest.high, digest.low);
}

std::string note_key(const std::string& name) { return fmt::format("{}/{}", kUpkeepNotes, name); }

Result<UpkeepNote> decode_upkeep_note(ByteSpan bytes) {
  Result<UpkeepNote> note = unwrap<UpkeepNote>(FileKind::kUpkeepNote, bytes);
  if (!note) return note;
  bool is_sound =
      note->scanned <= kMaxSteps && std::max({note->dropped, note->expired, note->counted}) <= note->scanned;
  for (StepIndex end = 0; const StepRange& steps : note->lasting)
    is_sound &=
        std::exchange(end, steps.to) <= steps.from && steps.from < steps.to && steps.to <= note->counted;
  for (const auto& [length, progress] : note->windows)
    is_sound &= length > 0 && length <= kDerivedSeries && progress.next <= kMaxSteps;
  return is_sound ? note : fail(Code::kCorrupt, "it counts impossible steps");
}

bool asks_for_windows(std::span<const FieldSpec> fields) {
  return std::ranges::any_of(fields, [](const FieldSpec& field) { return field.over_time.longest() > 0; });
}

bool asks_for_upkeep(const Declaration& declaration) {
  return declaration.expiry.is_set() || !declaration.derived.empty() || !declaration.keep_if.empty() ||
         asks_for_windows(declaration.fields);
}

Result<> enlist_for_upkeep(Store& store, const RunId& run) {
  const std::string key = note_key(note_name(run));
  return has_file(store, key).and_then([&](bool is_there) {
    return is_there ? store.sync(kUpkeepNotes)
                    : store.put(key, {wrap(FileKind::kUpkeepNote, UpkeepNote{run})});
  });
}

Result<> enlist_if_asked(Store& store, const RunInfo& run) {
  if (asks_for_upkeep(run.declaration)) return enlist_for_upkeep(store, run.declaration.id);
  if (run.owner.empty()) return {};
  return has_file(store, rule_key(run.owner)).and_then([&](bool has_rule) {
    return has_rule ? enlist_for_upkeep(store, run.declaration.id) : Result<>();
  });
}

std::string late_dates_folder(const RunId& run) { return layout::run_folder(run) + "/late"; }

Result<> note_late_date(Store& store, const RunId& run, StepIndex step, int64_t unix_ms) {
  return store.put(late_date_key(run, step), {wrap(FileKind::kLateDate, unix_ms)});
}

Result<int64_t> true_date(Store& store, const RunId& run, StepIndex step, int64_t unix_ms) {
  const Result<Buffer> bytes = store.read_all(late_date_key(run, step));
  if (!bytes && bytes.error().code == Code::kNotFound) return unix_ms;
  return bytes.and_then(
      [](const Buffer& found) { return unwrap<int64_t>(FileKind::kLateDate, found.span()); });
}

Result<uint64_t> count_rule_changes(Store& store, const RunId& run) {
  return list_numbered(store, later_rules_folder(run)).and_then([&](const auto& later) -> Result<uint64_t> {
    if (!later.empty()) return later.rbegin()->first;
    return has_file(store, rule_key(run, 1));
  });
}

Result<RunRule> expiry_of_run(Store& store, const Declaration& declaration) {
  return count_rule_changes(store, declaration.id).and_then([&](uint64_t changes) {
    return (changes == 0 ? declaration.expiry : read_latest_rule(store, declaration.id, changes))
        .map([&](const Expiry& expiry) {
          return RunRule{expiry, changes};
        });
  });
}

Result<Expiry> expiry_of_user(Store& store, const std::string& user) {
  return user.empty() ? Expiry{} : read_rule(store, rule_key(user), Expiry{});
}

// Each change is created only once, so an order that comes late cannot undo a later one.
Result<> set_expiry_of_run(Store& store, const RunId& run, const RunRule& rule) {
  return check_expiry(rule.expiry)
      .and_then([&] { return propose_rule(store, run, rule); })
      .and_then([&](const Expiry& first) -> Result<> {
        if (first == rule.expiry) return {};
        return fail(Code::kConflict, "another command has just changed the rule of {}; repeat this one",
                    to_string(run));
      })
      .and_then([&] { return enlist_for_upkeep(store, run); })
      .and_then([&] { return announce_new_rule(store); });
}

// The rule is written before the listing, and a declaration before the look for a rule. So one finds the
// other.
Result<> set_expiry_of_user(Store& store, const std::string& user, const Expiry& expiry) {
  Result<> done =
      check_name("the user's name", user).and_then([&] { return write_rule(store, rule_key(user), expiry); });
  if (!done || !expiry.is_set()) return done;
  const Result<std::vector<StoreEntry>> entries = store.list("");
  if (!entries) return fail(entries.error());
  for (const StoreEntry& entry : *entries) {
    const std::optional<std::string> name = layout::unescape(entry.name);
    if (done && name && entry.is_folder) done = enlist_runs_of(store, *name, user);
  }
  return done.and_then([&] { return announce_new_rule(store); });
}

}  // namespace tp
