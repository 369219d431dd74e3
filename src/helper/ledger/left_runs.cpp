#include "helper/ledger/left_runs.hpp"

#include "common/store/keys.hpp"
#include "common/store/results.hpp"
#include "helper/ledger/chain.hpp"

namespace tp {
namespace {

struct Note {
  RunId run;
  uint64_t opened = 0;  // As in Epoch.
  MSGPACK_DEFINE(run, opened)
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

// With the epoch, so that a helper which acts late cannot undo a newer note.
std::string note_on(const RunEntry& run) {
  const RunId& id = run.declaration.id;
  return fmt::format("{}/{}{:016x}-{}.{:016x}", layout::unfinished_folder(run.ledger.pool.id),
                     prefix_for(run.owner), layout::folder_hash(id), run.ledger.opened,
                     static_cast<uint64_t>(id.uid));
}

Result<Note> read(Store& store, const std::string& key) {
  return store.read_all(key).and_then(
      [](const Buffer& bytes) { return unwrap<Note>(FileKind::kLeftRun, bytes.span()); });
}

}  // namespace

Result<> mark_open(Store& store, const RunEntry& run) {
  return store.put(note_on(run), {wrap(FileKind::kLeftRun, Note{run.declaration.id, run.ledger.opened})});
}

Result<> clear_mark(Store& store, const RunEntry& run) { return store.remove(note_on(run)); }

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
  const Result<bool> deleted = is_run_deleted(store, about->run);
  if (!deleted) return fail(deleted.error());
  const Result<StoredRun> run = read_run(store, about->run);
  if (!run && run.error().code >= Code::kUnavailable) return fail(run.error());
  if (run && run->is_removed()) {
    if (!was_away) std::ignore = store.put(away_mark(note), {});  // A full store must not fail the listing.
    return fail(Code::kNotFound, "{} is not in the store", to_string(about->run));
  }
  if (const Result<> back = was_away ? store.remove(away_mark(note)) : Result<>(); !back)
    return fail(back.error());
  if (!*deleted) {
    if (!run || !run->head.parked()) return about->run;
    const Result<MergedLedger> ledger = read_snapshot(store, about->run, run->head.snapshot);
    if (!ledger && !is_damage(ledger.error())) return fail(ledger.error());
    if (!ledger || !ledger->votes.empty() || awaits_its_end(run->head, ledger->published, ledger->last))
      return about->run;
    if (run->head.number < about->opened)
      return fail(Code::kNotFound, "{} is about to be resumed", to_string(about->run));
  }
  if (const Result<> removed = store.remove(note); !removed) return fail(removed.error());
  return fail(Code::kNotFound, "the note on {} is out of date", to_string(about->run));
}

}  // namespace tp
