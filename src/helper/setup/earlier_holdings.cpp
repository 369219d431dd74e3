#include "helper/setup/earlier_holdings.hpp"

#include <set>

#include "common/format/envelope.hpp"
#include "common/format/record.hpp"
#include "common/store/declarations.hpp"
#include "common/store/results.hpp"
#include "helper/disk/segment_folder.hpp"
#include "helper/setup/folder_notes.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostEarlierRuns = 1000;

struct EarlierRuns {
  static constexpr const char* kFile = "earlier-runs";
  std::set<RunId> runs;
  MSGPACK_DEFINE(runs)
};

struct StartOfLedgerCopy {
  RunId run;
  MSGPACK_DEFINE(run)
};

Result<RunId> run_in_entry(const Buffer& entry) {
  if (const auto copy = unwrap<StartOfLedgerCopy>(FileKind::kLedgerCopy, entry.span())) return copy->run;
  return decode_record(entry).map([](const Record& record) { return record.run; });
}

// What cannot be read is for the journal to report.
void add_runs_in(const fs::path& journal, std::set<RunId>& runs) {
  Result<disk::SegmentFolder> folder = disk::SegmentFolder::open(journal);
  for (const disk::Salt segment :
       folder.and_then(&disk::SegmentFolder::list).value_or(std::vector<disk::Salt>())) {
    const Result<disk::SegmentFolder::Recovered> recovered = folder->recover(segment);
    if (!recovered) continue;
    for (const disk::FoundEntry& entry : recovered->entries) {
      const Result<RunId> run = folder->read({entry, segment}).and_then(run_in_entry);
      if (run && !run->name.empty() && runs.size() < kMostEarlierRuns) runs.insert(*run);
    }
  }
}

}  // namespace

Result<> note_earlier_runs(const fs::path& folder) {
  EarlierRuns note;
  for (const char* journal : {"votes", "records"}) add_runs_in(folder / journal, note.runs);
  return note.runs.empty() ? Result<>() : write_note(folder, note);
}

Result<bool> has_an_earlier_run(const fs::path& folder, Store& store) {
  const Result<std::optional<EarlierRuns>> note = read_note<EarlierRuns>(folder);
  if (!note) return fail(note.error());
  const std::set<RunId> runs = note->value_or(EarlierRuns()).runs;
  for (const RunId& run : runs) {
    const Result<RunInfo> info = read_run_info(store, run);
    if (info) return true;
    if (!is_damage(info.error())) return fail(info.error());
  }
  return runs.empty();
}

Result<> forget_earlier_runs(const fs::path& folder) { return remove_note(folder / EarlierRuns::kFile); }

}  // namespace tp
