#include "ledger/left_runs.hpp"

#include "ledger/parked.hpp"
#include "store/claims.hpp"
#include "store/keys.hpp"
#include "store/run_files.hpp"

namespace tp {
namespace {

struct Note {
  RunId run;
  uint64_t generation = 0;
  StepProblem problem;
  std::optional<uint64_t> sequence;  // The run's. Earlier releases wrote none, and no intact mark.
  MSGPACK_DEFINE(run, generation, problem, sequence)

  // False for another run of the same name.
  [[nodiscard]] bool is_about(const RunInfo& info) const {
    return sequence ? *sequence == info.sequence : !info.has_intact_mark;
  }
};

// An empty file beside the note. It only keeps that from being counted, and from crowding out the others.
std::string away_mark(const std::string& note) {
  return folder_of(note) + "/.away-" + note.substr(note.rfind('/') + 1);
}

std::string prefix_for(const std::string& owner) {
  return fmt::format("{:016x}-", checksum(bytes_of(owner)));
}

// Each pool writes to its own, and reads all: any pool may take a run that has left, and a pool has another
// name once its key has changed or its folder has moved.
Result<std::vector<std::string>> note_folders(Store& store) {
  const std::string any = layout::unfinished_folder("");
  const std::string root = any.substr(0, any.find('/'));
  return store.list(root).map([&](const std::vector<StoreEntry>& entries) {
    std::vector<std::string> folders;
    for (const StoreEntry& entry : entries) {
      if (entry.is_folder) folders.push_back(root + '/' + entry.name);
    }
    return folders;
  });
}

// With the generation, so that a helper which acts late cannot undo a newer note.
std::string note_on(const RunEntry& run, uint64_t generation) {
  const uint64_t name = checksum(bytes_of(layout::run_folder(run.declaration.id)));
  return fmt::format("{}{:016x}-{}", prefix_for(run.owner), name, generation);
}

Result<Note> read(Store& store, const std::string& key) {
  return store.read_all(key).and_then(
      [](const Buffer& bytes) { return unwrap<Note>(FileKind::kLeftRun, bytes.span()); });
}

bool is_absent_or_damaged(const Error& error) {
  return error.code == Code::kNotFound || error.code == Code::kCorrupt;
}

// The snapshot that an entry may name, or 0 if the ledger has had members since the newest.
Result<uint64_t> parked_generation(Store& store, const RunId& run, const PoolName& pool) {
  const Result<Claimable> claimable = check_claim(store, run, pool, 0);
  if (!claimable) return fail(claimable.error());
  return currency_of(store, run, claimable->newest).map([&](Currency currency) {
    return currency == Currency::kCurrent ? claimable->newest.generation : 0;
  });
}

}  // namespace

Result<> note_leaving(Store& store, const RunEntry& run, const PoolName& pool) {
  const RunId& id = run.declaration.id;
  const Result<ParkedLedger> parked = read_parked(store, id, run.ledger.generation);
  const auto write = [&](uint64_t generation) {
    return store.put(layout::unfinished_folder(pool.id) + '/' + note_on(run, generation),
                     {wrap(FileKind::kLeftRun, Note{id, generation, run.problem, run.sequence})});
  };
  if (!parked && !is_absent_or_damaged(parked.error())) return fail(parked.error());
  if (!parked) return run.ledger.generation > 0 ? write(run.ledger.generation) : Result<>();
  if (parked->ledger.votes.empty()) return {};
  const Result<bool> all_published = has_file(store, layout::manifest(id, parked->ledger.votes.back().step));
  if (!all_published) return fail(all_published.error());
  if (*all_published) return {};
  return write(parked->generation);
}

Result<RunEntry> recall_run(Store& store, const RunId& run, const PoolName& pool) {
  const Result<RunInfo> info = read_run_info(store, run);
  if (!info && info.error().code == Code::kNotFound)
    return fail(Code::kNotFound, "the pool has no run {}", to_string(run));
  if (!info) return fail(info.error());
  RunEntry entry = entry_of(*info);
  std::ignore = bring_back(store, entry.declaration.id);  // A full store must not fail a listing.
  const Result<bool> closed = has_file(store, layout::closed(run));
  if (!closed) return fail(closed.error());
  entry.closed = *closed;
  const Result<uint64_t> generation =
      *closed ? store.sync(layout::run_folder(run)).and_then([&] { return newest_generation(store, run); })
              : parked_generation(store, run, pool);
  if (!generation) return fail(generation.error());
  entry.ledger.generation = *generation;
  if (*generation == 0) return entry;
  const Result<std::vector<std::string>> folders = note_folders(store);
  if (!folders) return fail(folders.error());
  for (const std::string& folder : *folders) {
    Result<Note> note = read(store, folder + '/' + note_on(entry, *generation));
    if (!note && !is_absent_or_damaged(note.error())) return fail(note.error());
    if (note && note->is_about(*info)) entry.problem = std::move(note->problem);
  }
  return entry;
}

Result<Notes> list_notes(Store& store, const Principal& who) {
  const Result<std::vector<std::string>> folders = note_folders(store);
  if (!folders) return fail(folders.error());
  const std::string prefix = who.is_pool() ? "" : prefix_for(who.user);
  Notes notes;
  for (const std::string& folder : *folders) {
    const Result<std::vector<StoreEntry>> files = store.list(folder);
    if (!files) return fail(files.error());
    for (const StoreEntry& file : *files) {
      if (!file.name.starts_with(prefix) || file.name.starts_with('.')) continue;
      const std::string note = folder + '/' + file.name;
      const std::string mark = away_mark(note).substr(folder.size() + 1);
      (std::ranges::binary_search(*files, mark, {}, &StoreEntry::name) ? notes.away : notes.present)
          .push_back(note);
    }
  }
  return notes;
}

std::string_view subject_of(std::string_view note) {
  note.remove_prefix(note.rfind('/') + 1);
  return note.substr(0, note.rfind('-'));
}

Result<RunId> read_note(Store& store, const std::string& note, bool was_away) {
  const Result<Note> about = read(store, note);
  if (!about) return fail(about.error());
  const Result<uint64_t> newest = newest_generation(store, about->run);
  if (!newest) return fail(newest.error());
  const Result<bool> deleted = has_file(store, layout::deleted(about->run));
  if (!deleted) return fail(deleted.error());
  const Result<RunInfo> info = read_run_info(store, about->run);
  if (!info && !is_absent_or_damaged(info.error())) return fail(info.error());
  if (info ? !about->is_about(*info) : info.error().code == Code::kNotFound) {
    if (!was_away) std::ignore = store.put(away_mark(note), {});  // A full store must not fail the listing.
    return fail(Code::kNotFound, "{} is not in the store", to_string(about->run));
  }
  if (const Result<> back = was_away ? store.remove(away_mark(note)) : Result<>(); !back)
    return fail(back.error());
  if (*newest <= about->generation && !*deleted) return about->run;
  if (const Result<> removed = store.remove(note); !removed) return fail(removed.error());
  return fail(Code::kNotFound, "the note on {} is out of date", to_string(about->run));
}

}  // namespace tp
