#include "operator/restore/fsck.hpp"

#include "common/format/layout.hpp"
#include "common/usage/measure.hpp"
#include "operator/restore/backup.hpp"
#include "results/reader/check.hpp"
#include "results/reader/reader.hpp"
#include "results/reader/summaries.hpp"

namespace tp::restore {
namespace {

class Checker {
 public:
  explicit Checker(const StepsChecked& progress) : progress_(progress) {}

  void check_run(const Run& run) {
    const Result<bool> is_deleted = run.deleted();
    if (is_deleted == true) return;
    ++findings_.runs;
    const Result<> checked = is_deleted.and_then([&](bool /*is_deleted*/) { return check_steps(run); })
                                 .and_then([&] { return check_ledger(run); })
                                 .and_then([&] { return check_summaries(run); });
    if (!checked && run.deleted() != true) note(run.id(), {}, checked.error());
  }

  void check_simulation(Store& store, const std::string& name, const std::string& only) {
    const Result<std::vector<std::string>> folders = list_names(store, layout::name_folder(name));
    if (!folders) return note({name, only}, {}, folders.error());
    for (const std::string& folder : *folders) {
      if (!only.starts_with(folder) && !only.empty()) continue;
      const Result<std::vector<RunInfo>> runs = runs_that_had_name(store, {name, folder});
      if (!runs && (only.empty() || only == folder)) note({name, folder}, {}, runs.error());
      for (const RunInfo& info : runs.value_or(std::vector<RunInfo>())) {
        if (only.empty() || only == info.declaration.id.run) check_run(borrow_run(store, info));
      }
    }
  }

  Findings take() { return std::move(findings_); }

 private:
  Result<> check_steps(const Run& run) {
    const Result<std::vector<StepState>> listed = list_steps(run.store(), run.info());
    if (!listed) return fail(listed.error());
    const size_t total = listed->size() - std::ranges::count(*listed, StepState::kDeleted);
    findings_.steps += total;
    size_t done = 0;
    const std::vector<FailedStep> failed =
        find_failed_steps(run, *listed, [&] { progress_(run.id(), ++done, total); });
    if (failed.empty()) return {};
    // Steps may have expired meanwhile.
    return list_steps(run.store(), run.info()).map([&](const std::vector<StepState>& now) {
      for (const FailedStep& step : failed) {
        if (step.index < now.size() && now[step.index] == StepState::kDeleted) continue;
        note(run.id(), run.numbering().find_number(step.index).value_or(std::nullopt), step.error);
      }
    });
  }

  // Only a run that no pool is serving has all its saved blocks in the store.
  static Result<> check_ledger(const Run& run) {
    return run.state().and_then([&](RunState state) -> Result<> {
      if (state == RunState::kOpen) return {};
      return read_newest_snapshot(run.store(), run.id()).and_then([&](const StoredSnapshot& stored) {
        return check_saved_blocks(run, stored.snapshot);
      });
    });
  }

  void note(const RunId& run, std::optional<int64_t> step, const Error& error) {
    if (!is_removal(error)) findings_.faults.push_back({run, step, error});
  }

  const StepsChecked& progress_;
  Findings findings_;
};

Result<> check_store(Store& store, const Selection& selection, Checker& checker) {
  const Result<std::vector<std::string>> names =
      selection.name.empty() ? list_names(store, "") : std::vector{selection.name};
  if (!names) return fail(names.error());
  for (const std::string& name : *names) checker.check_simulation(store, name, selection.run);
  return {};
}

}  // namespace

Result<Findings> check_location(const std::string& location, const Selection& selection,
                                const StepsChecked& progress) {
  Checker checker(progress);
  const Result<Backup> backup = open_backup(location, "backup");
  if (backup) {
    checker.check_run(backup->run);
    return checker.take();
  }
  const Result<> checked = Reader::open(location).and_then(
      [&](const Reader& reader) { return check_store(reader.store(), selection, checker); });
  if (!checked) return fail(checked.error());
  Findings findings = checker.take();
  if (findings.runs == 0 && findings.faults.empty())
    return fail(Code::kNotFound, "{} has no {}", location, selection.name.empty() ? "run" : "such run");
  return findings;
}

}  // namespace tp::restore
