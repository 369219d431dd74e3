#include "ledger/left_runs.hpp"

#include "ledger/parked.hpp"
#include "ledger/succession.hpp"
#include "store/claims.hpp"

namespace tp {
namespace {

struct Note {
  RunId run;
  uint64_t generation = 0;
  StepProblem problem;
  MSGPACK_DEFINE(run, generation, problem)
};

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
                     {wrap(FileKind::kLeftRun, Note{id, generation, run.problem})});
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
  Result<RunInfo> info = read_run_info(store, run);
  if (!info && info.error().code == Code::kNotFound)
    return fail(Code::kNotFound, "the pool has no run {}", to_string(run));
  if (!info) return fail(info.error());
  RunEntry entry = entry_of(std::move(*info));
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
    if (note) entry.problem = std::move(note->problem);
  }
  return entry;
}

Result<std::vector<std::string>> list_notes(Store& store, const Principal& who) {
  const Result<std::vector<std::string>> folders = note_folders(store);
  if (!folders) return fail(folders.error());
  const std::string prefix = who.is_pool() ? "" : prefix_for(who.user);
  std::vector<std::string> notes;
  for (const std::string& folder : *folders) {
    const Result<std::vector<StoreEntry>> files = store.list(folder);
    if (!files) return fail(files.error());
    for (const StoreEntry& file : *files) {
      if (file.name.starts_with(prefix) && !file.name.starts_with('.'))
        notes.push_back(folder + '/' + file.name);
    }
  }
  return notes;
}

Result<RunId> read_note(Store& store, const std::string& note) {
  const Result<Note> about = read(store, note);
  if (!about) return fail(about.error());
  const Result<uint64_t> newest = newest_generation(store, about->run);
  if (!newest) return fail(newest.error());
  const Result<bool> deleted = has_file(store, layout::deleted(about->run));
  if (!deleted) return fail(deleted.error());
  const Result<bool> declared = is_declared(store, about->run);
  if (!declared) return fail(declared.error());
  if (*newest <= about->generation && !*deleted && *declared) return about->run;
  if (const Result<> removed = store.remove(note); !removed) return fail(removed.error());
  return fail(Code::kNotFound, "the note on {} is out of date", to_string(about->run));
}

}  // namespace tp
