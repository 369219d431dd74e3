// A consumer that is started with its producer may be ready first. The newest run is then the previous job's.
// So a reader that is part of a job waits for that job's run, which it knows by its name.
#include <thread>

#include "front/capi/reading.hpp"
#include "rank/launch/launcher.hpp"

namespace tp::capi {
namespace {

constexpr std::chrono::milliseconds kRunLookPeriod{50};

const auto kLoaded = std::chrono::system_clock::now();

// So it is no earlier job's. A run's sequence is at least the time at which it was declared.
bool began_since_loading(const Run& run) {
  return std::chrono::milliseconds(run.info().sequence) > kLoaded.time_since_epoch();
}

template <class Test>
std::optional<Run> newest_of(const std::vector<Run>& runs, const Test& test) {
  const auto found =
      std::find_if(runs.rbegin(), runs.rend(), [&](const Run& run) { return test(run.id().run); });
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
    // Those that its programs have named themselves. Their windows have the same names.
    const std::vector<OpenedRun> noted = job ? runs_opened_by_job(surroundings) : std::vector<OpenedRun>();
    const std::string& simulation = runs.back().id().name;
    const std::optional<Run> own = newest_of(runs, [&](const std::string& run) {
      return run == name || is_with_key(run, name) ||
             std::ranges::any_of(noted, [&](const OpenedRun& opened) {
               return opened.run.run == run &&
                      (opened.run.name == simulation ||
                       (is_name_of_windows(simulation) && simulation.starts_with(opened.run.name + ".over")));
             });
    });
    if (own) return *own;
    // The variable alone leaves no notes.
    return !job && began_since_loading(runs.back()) ? Result<Run>(runs.back()) : of_another_job(runs.back());
  }
  const auto is_own = [&](const std::string& run) {
    return batch_of_run(run, surroundings) == BatchOfRun::kThis;
  };
  if (const std::optional<Run> own = newest_of(runs, is_own)) return *own;
  if (batch_of_run(runs.back().id().run, surroundings) != BatchOfRun::kAnother) return runs.back();
  // A consumer may have a batch job to itself.
  if (began_since_loading(runs.back())) return runs.back();
  return runs.back().state().and_then([&](RunState state) {
    return state == RunState::kOpen ? Result<Run>(runs.back()) : of_another_job(runs.back());
  });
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
}  // namespace tp::capi

tidepool_status tidepool_results_wait(const tidepool_results* results, const char* simulation,
                                      uint32_t timeout_ms, tidepool_results_run** opened) {
  return tp::capi::call({results, simulation, opened}, [&] {
    return tp::capi::await_run_of_job(results->reader, simulation, std::chrono::milliseconds(timeout_ms))
        .map([&](const tp::Run& found) { *opened = new tidepool_results_run{found}; });
  });
}
