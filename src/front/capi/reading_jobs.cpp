// A consumer that is started with its producer may be ready first. The newest run is then the previous job's.
// So a reader that is part of a job waits for that job's run, which it knows by its name or by the note
// that the job has left in it.
#include "front/capi/reading_jobs.hpp"

#include <ranges>
#include <set>

#include "common/base/fork_lock.hpp"
#include "common/store/run_notes.hpp"
#include "common/store/window_receipts.hpp"
#include "front/capi/reading.hpp"
#include "rank/launch/launcher.hpp"
#include "rank/writer/notice.hpp"
#include "results/reader/lookout.hpp"

namespace tp::capi {
namespace {

// How long after a consumer in no job its producer may open a run, if the newest is over.
constexpr Duration kHeadStart = 5s;

// NOLINTNEXTLINE(cert-err58-cpp)
const std::chrono::system_clock::time_point kLoaded = std::chrono::system_clock::now();

// Guarded by fork_lock(). It is never freed, since a thread may open a run while the process exits.
std::set<RunId>& own_runs() {
  static std::set<RunId>* runs = nullptr;
  if (runs == nullptr) runs = new std::set<RunId>();
  return *runs;
}

// A run's windows have its name.
bool is_or_has_windows_of(const RunId& run, const RunId& opened) {
  return run.run == opened.run &&
         (run.name == opened.name || (is_name_of_windows(run.name) &&
                                      (run.name.starts_with(opened.name + ".over") ||
                                       run.name.starts_with(name_of_windows(opened.name, kDerivedSeries)))));
}

bool is_of_this_process(const Run& run) {
  const std::lock_guard lock(fork_lock());
  return std::ranges::any_of(own_runs(),
                             [&](const RunId& opened) { return is_or_has_windows_of(run.id(), opened); });
}

// A run's windows are of its jobs.
Result<bool> is_of_job(const Run& run, uint64_t job) {
  Store& store = run.store().whole_store();
  if (!is_name_of_windows(run.id().name) || !run.declaration().attributes.contains(kFirstWindowAttribute))
    return has_job(store, run.id(), job);
  const Result<std::optional<RunId>> source = find_origin_of_windows(store, run.id());
  if (!source) return source.error().code == Code::kDenied ? Result<bool>(false) : fail(source.error());
  return *source ? has_job(store, **source, job) : false;
}

// Nothing tells a reader of yesterday's results from a consumer whose producer has yet to begin. To refuse
// would break the first, so both wait a little, and are then told. A run's sequence is about the time of its
// declaration.
Result<Run> run_for_no_job(const Run& run, bool may_wait) {
  if (std::chrono::milliseconds(run.info().sequence) >= kLoaded.time_since_epoch() || is_of_this_process(run))
    return run;
  const RunState state = run.state().value_or(RunState::kOpen);
  if (state == RunState::kOpen) return run;
  if (may_wait) return fail(Code::kNotFound, "a new run may be about to begin");
  print_notice(
      fmt::format(
          "the wait for '{}' gives the run '{}', which began before this program and is {}. To wait for "
          "a new run, start its producer and this program under one `tidepool run`",
          run.id().name, run.id().run, name_of(state))
          .c_str());
  return run;
}

Result<Run> run_of_job(const std::vector<Run>& runs, const Surroundings& surroundings, bool may_wait) {
  std::optional<Job> job = inherited_job(surroundings);
  std::string name = surroundings.text(kRunVariable);
  if (job && name.empty()) name = job->name;
  if (job && job->is_submitted) {
    if (name == job->name) name.clear();
    job.reset();
  }
  uint64_t key = job ? key_of_job(*job) : 0;
  if (name.empty()) key = key_of_batch_job(surroundings).value_or(0);
  if (name.empty() && key == 0) return run_for_no_job(runs.back(), may_wait);
  for (const Run& run : std::views::reverse(runs)) {
    const bool is_named = !name.empty() && (run.id().run == name || is_with_key(run.id().run, name));
    if (is_named || is_of_this_process(run)) return run;
    const Result<bool> is_noted = key != 0 ? is_of_job(run, key) : false;
    if (is_noted != false) return is_noted.map([&](bool /*it_is*/) { return run; });
  }
  return fail(
      Code::kNotFound,
      "this job has opened no run of '{}'. The newest is '{}': if that is meant, open it without waiting",
      runs.back().id().name, runs.back().id().run);
}

Result<Run> await_run_of_job(const Reader& reader, const std::string& simulation,
                             std::chrono::milliseconds timeout) {
  const Instant deadline = std::chrono::steady_clock::now() + timeout;
  const Duration head_start_left = kHeadStart - (std::chrono::system_clock::now() - kLoaded);
  const Instant patient_until =
      std::min(deadline, std::chrono::steady_clock::now() + std::min(head_start_left, kHeadStart));
  for (Lookout lookout(reader, simulation);;) {
    const bool may_wait = std::chrono::steady_clock::now() < patient_until;
    Result<Run> run = reader.runs(simulation).and_then([&](const std::vector<Run>& runs) {
      return run_of_job(runs, {}, may_wait);
    });
    if (run || run.error().code != Code::kNotFound) return run;
    if (!may_wait && std::chrono::steady_clock::now() >= deadline)
      return fail(Code::kTimeout, "{}", run.error().message);
    lookout.wait(nullptr, 0, (may_wait ? patient_until : deadline) - std::chrono::steady_clock::now());
  }
}

}  // namespace

void note_own_run(const RunId& run) {
  const std::lock_guard lock(fork_lock());
  own_runs().insert(run.by_name());
}

}  // namespace tp::capi

tidepool_status tidepool_results_wait(const tidepool_results* results, const char* simulation,
                                      uint32_t timeout_ms, tidepool_results_run** opened) {
  return tp::capi::call({results, simulation, opened}, [&] {
    return tp::capi::await_run_of_job(results->reader, simulation, std::chrono::milliseconds(timeout_ms))
        .map([&](const tp::Run& found) { *opened = new tidepool_results_run{found}; });
  });
}
