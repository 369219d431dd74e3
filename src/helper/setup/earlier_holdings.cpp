#include "helper/setup/earlier_holdings.hpp"

#include <map>

#include "common/format/envelope.hpp"
#include "common/format/record.hpp"
#include "common/store/declarations.hpp"
#include "common/store/results.hpp"
#include "helper/disk/segment_folder.hpp"
#include "helper/ledger/earlier_chains.hpp"
#include "helper/ledger/folder_copies.hpp"
#include "helper/setup/folder_notes.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostEarlierRuns = 1000;

using PublishedSteps = std::map<RunId, StepIndex>;

struct EarlierRuns {
  static constexpr const char* kFile = "earlier-runs";
  PublishedSteps runs;
  MSGPACK_DEFINE(runs)
};

void add_run_of(const Buffer& entry, PublishedSteps& runs) {
  const Result<LedgerPart> copy = unwrap<LedgerPart>(FileKind::kLedgerCopy, entry.span());
  const Result<RunId> run =
      copy ? copy->run : decode_record(entry).map([](const Record& record) { return record.run; });
  if (!run || run->name.empty() || (runs.size() >= kMostEarlierRuns && !runs.contains(*run))) return;
  runs[*run] = std::max(runs[*run], copy ? copy->published : 0);
}

// A pool that found a run's folder gone put its ledger aside.
Result<bool> has_run_up_to(Store& store, const RunId& run, StepIndex published) {
  const Result<RunInfo> info = read_run_info(store, run);
  if (!info && !is_damage(info.error())) return fail(info.error());
  if (!info && info.error().code == Code::kNotFound)
    return read_link_aside(store, run).map([](const Epoch& link) { return link.number > 0; });
  return published == 0 ? true : has_step(store, run, published - 1);
}

// What cannot be read is for the journal to report.
void add_runs_in(const fs::path& journal, PublishedSteps& runs) {
  Result<disk::SegmentFolder> folder = disk::SegmentFolder::open(journal);
  for (const disk::Salt segment :
       folder.and_then(&disk::SegmentFolder::list).value_or(std::vector<disk::Salt>())) {
    const Result<disk::SegmentFolder::Recovered> recovered = folder->recover(segment);
    if (!recovered) continue;
    for (const disk::FoundEntry& entry : recovered->entries) {
      if (const Result<Buffer> bytes = folder->read({entry, segment})) add_run_of(*bytes, runs);
    }
  }
}

}  // namespace

Result<> note_earlier_runs(const fs::path& folder) {
  EarlierRuns note;
  for (const char* journal : {"votes", "records"}) add_runs_in(folder / journal, note.runs);
  return note.runs.empty() ? Result<>() : write_note(folder, note);
}

Result<bool> has_earlier_runs(const fs::path& folder, Store& store) {
  const Result<std::optional<EarlierRuns>> note = read_note<EarlierRuns>(folder);
  if (!note) return fail(note.error());
  const PublishedSteps runs = note->value_or(EarlierRuns()).runs;
  for (const auto& [run, published] : runs) {
    if (Result<bool> has = has_run_up_to(store, run, published); has != true) return has;
  }
  return true;
}

bool has_noted_earlier_runs(const fs::path& folder) {
  std::error_code unknown;
  return fs::exists(folder / EarlierRuns::kFile, unknown);
}

Result<> forget_earlier_runs(const fs::path& folder) { return remove_note(folder / EarlierRuns::kFile); }

}  // namespace tp
