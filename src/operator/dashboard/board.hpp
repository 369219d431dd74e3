// What the dashboard knows of a pool, now and over the last minutes. No I/O.
#pragma once

#include <deque>
#include <set>

#include "operator/dashboard/volume.hpp"
#include "operator/scaling/survey.hpp"

namespace tp::dashboard {

constexpr size_t kSamplesKept = 300;

struct Figure {
  double least = 0;
  bool is_whole = false;  // Otherwise the truth may be higher.

  // Nothing if all that is known is that it is not below 0.
  [[nodiscard]] std::optional<double> known() const {
    return is_whole || least > 0 ? std::optional(least) : std::nullopt;
  }
};

struct Sample {
  int64_t unix_ms = 0;
  Figure active;
  Figure raw_bytes_per_second;
  // The worst of any run, among those that are going on or have ended since the sample before.
  Figure stall_seconds;
  std::string stall_cause;
  Figure lag_seconds;
  Figure backlog;      // Of all runs.
  std::string outage;  // What did not work: the pool, etcd or the store.
};

// A helper's state in one sample. An active helper has a digit instead: the tenths of the time that it was
// busy.
enum Mark : char { kAbsent = ' ', kDraining = 'd', kSilent = 's', kLost = 'l', kMute = 'm', kBlocked = 'b' };

// What the looks have shown of a wait that is going on, or was at the last one.
struct Blockage {
  double seconds = 0;
  std::map<std::string, int> looks_by_cause;
};

// What a listing of the store has shown of a run.
struct StoredSteps {
  StepIndex published = 0;
  StepIndex deleted = 0;
};

struct RunBoard {
  RunSummary summary;
  scaling::RunActivity totals;  // What helpers have reported as staged, which may not be all.
  // From step 0 for a run that was declared shortly before it appeared, and after the first survey. Otherwise
  // from its first status.
  std::optional<Volume> volume;
  StoredSteps stored;
  RunFigures figures;
  Blockage blockage;
  std::map<StepIndex, double> stalls;  // Of the most recent steps.
  Instant listed;                      // When the pool last named it.

  std::optional<RunStatus> status;
  std::optional<Error> status_error;
  std::optional<Instant> checked;
  bool changed_since_check = true;
  Instant oldest_open_since;
  bool store_failing = false;

  [[nodiscard]] bool has_open_step() const { return status && !status->open_steps.empty(); }
  [[nodiscard]] RunHealth health() const;
  // Deleted ones too. A ledger that is held up learns of its steps late, or cannot be read at all.
  [[nodiscard]] StepIndex published() const;
};

class Board {
 public:
  void take(scaling::Survey survey, int64_t unix_ms);
  // Keeps what it knows, and marks it as out of date.
  void take_failure(const Error& error, int64_t unix_ms);
  void take(Result<ServiceHealth> services);
  void take(const Result<LeftRuns>& listing);

  // The few runs whose ledgers are most worth reading now. That costs the pool far more than a survey.
  [[nodiscard]] std::vector<RunId> runs_to_check() const;
  // The run may have left the board since it was chosen.
  void take(const RunId& id, Result<RunStatus> status);

  // The open runs that have published steps which their volumes lack.
  [[nodiscard]] std::vector<RunBoard> runs_to_count() const;
  // For one of those, which may have left the board since.
  void take(const RunBoard& counted, const Volume& volume);

  void take(const RunId& id, const StoredSteps& steps);

  [[nodiscard]] const std::string& error() const { return error_; }
  [[nodiscard]] const Result<ServiceHealth>& services() const { return services_; }
  // All that is wrong, in words.
  [[nodiscard]] std::vector<std::string> alerts() const;
  [[nodiscard]] const scaling::Survey& survey() const { return survey_; }
  [[nodiscard]] const std::deque<Sample>& samples() const { return samples_; }
  // A Mark for each sample, for each helper that is in one.
  [[nodiscard]] const std::map<HelperId, std::string>& marks() const { return marks_; }
  [[nodiscard]] const std::map<RunId, RunBoard>& runs() const { return runs_; }
  // How long the run's oldest unpublished step had been seen open when it was last checked.
  [[nodiscard]] static double waiting_seconds(const RunBoard& run);

 private:
  void add_sample(Sample sample);
  void mark_helpers(const scaling::Activity& activity);
  void update_runs(const scaling::Activity& activity);
  void drop_namesakes(const std::set<RunId>& listed);
  RunBoard& entry(const RunId& id);
  [[nodiscard]] bool is_new(const RunStatus& run) const;
  void take_figures(RunBoard& run, RunFigures now, const EndedStall& ended, Sample& sample);
  // The longest of each run since its helpers were last heard, or else since the first survey.
  std::map<RunId, EndedStall> take_ended_stalls();

  scaling::Meter meter_;
  scaling::Survey survey_;
  std::string error_ = "it has not been asked yet";
  Result<ServiceHealth> services_;
  bool surveyed_ = false;
  int64_t first_unix_ms_ = 0;  // Of the first survey.
  Instant first_survey_;
  std::map<HelperId, uint64_t> clocks_ms_;  // In each helper's last report.
  std::deque<Sample> samples_;
  std::map<HelperId, std::string> marks_;
  std::map<RunId, RunBoard> runs_;
  std::set<RunId> deleted_;  // Which the pool still lists.
  std::vector<std::string> listing_alerts_;
};

}  // namespace tp::dashboard
