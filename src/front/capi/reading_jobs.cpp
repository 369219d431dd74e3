// A consumer that is started with its producer may be ready first. The newest run is then the previous job's.
// So a reader that is part of a job waits for that job's run, which it knows by its name.
#include "front/capi/reading_jobs.hpp"

#include <set>
#include <thread>

#include "common/base/fork_lock.hpp"
#include "front/capi/reading.hpp"
#include "rank/launch/launcher.hpp"

namespace tp::capi {
namespace {

constexpr std::chrono::milliseconds kRunLookPeriod{50};

// Guarded by fork_lock(). It is never freed, since a thread may open a run while the process exits.
std::set<RunId>& own_runs() {
  static std::set<RunId>* runs = nullptr;
  if (runs == nullptr) runs = new std::set<RunId>();
  return *runs;
}

// A run's windows have its name.
bool is_or_has_windows_of(const RunId& run, const RunId& opened) {
  return run.run == opened.run && (run.name == opened.name || (is_name_of_windows(run.name) &&
                                                               run.name.starts_with(opened.name + ".over")));
}

bool is_of_this_process(const Run& run) {
  const std::lock_guard lock(fork_lock());
  return std::ranges::any_of(own_runs(),
                             [&](const RunId& opened) { return is_or_has_windows_of(run.id(), opened); });
}

template <class Test>
std::optional<Run> newest_of(const std::vector<Run>& runs, const Test& test) {
  const auto found = std::find_if(runs.rbegin(), runs.rend(), test);
  return found == runs.rend() ? std::nullopt : std::optional(*found);
}

tl::unexpected<Error> of_another_job(const Run& newest) {
  return fail(
      Code::kNotFound,
      "this job has opened no run of '{}'. The newest is '{}': if that is meant, open it without waiting",
      newest.id().name, newest.id().run);
}

Result<Run> run_of_job(const std::vector<Run>& runs, const Surroundings& surroundings) {
  std::optional<Job> job = inherited_job(surroundings);
  std::string name = surroundings.text(kRunVariable);
  if (job && name.empty()) name = job->name;
  if (job && job->is_submitted) {
    if (name == job->name) name.clear();
    job.reset();
  }
  if (!name.empty()) {
    // Those that its programs have named themselves.
    const std::vector<OpenedRun> noted = job ? runs_opened_by_job(surroundings) : std::vector<OpenedRun>();
    const std::optional<Run> own = newest_of(runs, [&](const Run& run) {
      const auto is_noted = [&](const OpenedRun& opened) {
        return is_or_has_windows_of(run.id(), opened.run);
      };
      return run.id().run == name || is_with_key(run.id().run, name) || is_of_this_process(run) ||
             std::ranges::any_of(noted, is_noted);
    });
    return own ? Result<Run>(*own) : of_another_job(runs.back());
  }
  const auto start = start_of_batch_job(surroundings);
  if (!start) return runs.back();
  const auto is_own = [&](const Run& run) {
    return batch_of_run(run.id().run, surroundings) == BatchOfRun::kThis || is_of_this_process(run);
  };
  // A run's sequence is at least the time at which it was declared.
  const auto may_be_own = [&](const Run& run) {
    return batch_of_run(run.id().run, surroundings) == BatchOfRun::kUnknown &&
           std::chrono::milliseconds(run.info().sequence) > start->time_since_epoch();
  };
  std::optional<Run> own = newest_of(runs, is_own);
  if (!own) own = newest_of(runs, may_be_own);
  return own ? Result<Run>(*own) : of_another_job(runs.back());
}

Result<Run> await_run_of_job(const Reader& reader, const std::string& simulation,
                             std::chrono::milliseconds timeout) {
  for (const auto deadline = std::chrono::steady_clock::now() + timeout;;
       std::this_thread::sleep_for(kRunLookPeriod)) {
    Result<Run> run =
        reader.runs(simulation).and_then([](const std::vector<Run>& runs) { return run_of_job(runs, {}); });
    if (run || run.error().code != Code::kNotFound) return run;
    if (std::chrono::steady_clock::now() >= deadline) return fail(Code::kTimeout, "{}", run.error().message);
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
