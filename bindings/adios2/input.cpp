#include "input.hpp"

#include <cmath>
#include <nlohmann/json.hpp>

#include "front/capi/engine_calls.hpp"
#include "stored_form.hpp"

namespace tp::adios {
namespace {

constexpr double kDefaultOpenTimeoutS = 30;
constexpr double kLongestWaitS = 3600;

double seconds_since(std::chrono::steady_clock::time_point then) {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - then).count();
}

bool writes_anew(const tidepool::Run& run) {
  return nlohmann::json::parse(run.json())
      .value("attributes", nlohmann::json::object())
      .contains(kModeAttribute);
}

std::string uid_of(const tidepool::Run& run) { return nlohmann::json::parse(run.json()).at("uid"); }

bool is_opening_of(const std::string& run, const std::string& given) {
  return run.size() == given.size() + kEngineSuffixBytes && run.starts_with(given + '-');
}

[[noreturn]] void refuse_missed(int64_t number) {
  refuse(
      "step {} has expired or been deleted before it was read. To go on with the steps that are left, set "
      "SkipDeleted to true",
      number);
}

}  // namespace

Input::Input(const Settings& settings, const std::string& path)
    : results_(settings.pool),
      simulation_(settings.simulation(path)),
      named_run_(settings.run),
      skips_deleted_(settings.skips_deleted),
      open_timeout_s_(settings.open_timeout_s > 0 ? settings.open_timeout_s : kDefaultOpenTimeoutS) {}

// The engine's own runs only begin with the name that their writer gave.
std::vector<std::string> Input::runs_named() const {
  std::vector<std::string> runs = results_.runs(simulation_);
  std::erase_if(
      runs, [&](const std::string& run) { return run != *named_run_ && !is_opening_of(run, *named_run_); });
  return runs.empty() ? std::vector{*named_run_} : runs;
}

bool Input::find_run() {
  if (named_run_ && run_) return false;
  const std::vector<std::string> runs = named_run_ ? runs_named() : results_.runs(simulation_);
  const auto open = [&](const std::string& name) {
    return name == run_name_ ? *run_ : results_.run(simulation_, name);
  };
  const auto counts = [&](const std::string& name) {
    if (name == run_name_ && is_list_final_) return true;
    const tidepool::Run run = open(name);
    return !run.closed() || run.state() == TIDEPOOL_RUN_FINISHED || !run.steps().empty();
  };
  const std::string& newest = *std::find_if(runs.rbegin(), runs.rend() - 1, counts);
  if (newest == run_name_) return false;
  // A run that has expired as a whole is no longer listed.
  if (run_ && !skips_deleted_ && std::ranges::count(runs, run_name_) == 0) {
    if (const std::optional<int64_t> missed = missed_in(*run_, run_name_)) refuse_missed(*missed);
  }
  run_ = skips_deleted_ ? open(newest).skip_deleted() : open(newest);
  run_name_ = newest;
  if (!named_run_) list_timeline();
  return true;
}

// A restore closes a run, and gives its name to another.
void Input::forget_run_if_replaced() {
  if (named_run_ || std::ranges::count(results_.runs(simulation_), run_name_) == 0) return;
  if (uid_of(results_.run(simulation_, run_name_)) == uid_of(*run_)) return;
  run_.reset();
  run_name_.clear();
}

// A run that writes the file anew replaces the others even before its first step, unless it ends without one.
void Input::list_timeline() {
  const auto timeline = results_.timeline(simulation_);
  is_list_final_ = !timeline.empty() && timeline.back().second == run_name_;
  listed_.clear();
  if (!is_list_final_ && from_ == INT64_MIN && writes_anew(*run_) && !run_->closed()) return;
  std::ranges::copy_if(timeline, std::back_inserter(listed_),
                       [&](const auto& source) { return source.first >= from_; });
  if (!skips_deleted_) list_missed_steps();
}

std::optional<int64_t> Input::missed_in(const tidepool::Run& run, const std::string& name) const {
  const std::optional<int64_t> missed = run.first_missed(from_);
  return missed && results_.timeline_source(simulation_, *missed).value_or(name) == name ? missed
                                                                                         : std::nullopt;
}

void Input::list_missed_steps() {
  int64_t expected = from_ == INT64_MIN ? 0 : from_;
  if (std::ranges::all_of(listed_, [&](const auto& source) { return source.first == expected++; })) return;
  for (const std::string& name : results_.runs(simulation_)) {
    if (const std::optional<int64_t> missed = missed_in(results_.run(simulation_, name), name))
      listed_.emplace_back(*missed, name);
  }
  std::ranges::sort(listed_);
}

void Input::look_for_restart() {
  constexpr int kRestForEachLook = 4;  // A simulation may have thousands of runs.
  const auto began = std::chrono::steady_clock::now();
  if (named_run_ || began < next_look_) return;
  if (!find_run() && !is_list_final_) list_timeline();
  const auto ended = std::chrono::steady_clock::now();
  next_look_ =
      ended + std::min<std::chrono::nanoseconds>(kRestForEachLook * (ended - began), std::chrono::seconds(1));
}

size_t Input::count_ahead(std::optional<tidepool::Step>& last) {
  try {
    find_run();
  } catch (const tidepool::Error& error) {
    if (error.status() != TIDEPOOL_NOT_FOUND) throw;
    return 0;
  }
  if (named_run_) {
    const std::vector<int64_t> steps = run_->steps();
    if (!steps.empty()) last = run_->step(steps.back());
    return steps.end() - std::ranges::lower_bound(steps, from_);
  }
  list_timeline();
  if (!listed_.empty()) last = results_.run(simulation_, listed_.back().second).step(listed_.back().first);
  return listed_.size();
}

std::optional<tidepool::Step> Input::take_listed() {
  const auto [number, name] = listed_.front();
  std::optional<tidepool::Run> run = name == run_name_ ? run_ : std::nullopt;
  std::optional<tidepool::Step> step;
  try {
    if (!run) run = results_.run(simulation_, name);
    step = run->step(number);
  } catch (const tidepool::Error& error) {
    if (error.status() != TIDEPOOL_NOT_FOUND) throw;
    if (!skips_deleted_ && (!run || run->first_missed(number) == number)) refuse_missed(number);
  }
  listed_.pop_front();
  return step;
}

std::optional<tidepool::Step> Input::look_for_step() const {
  for (;;) {
    int64_t number = 0;
    const tidepool_status status = tidepool_results_run_poll(run_->handle(), from_, 0, &number);
    if (status == TIDEPOOL_CLOSED) return std::nullopt;
    tidepool::check(status);
    try {
      return run_->step(number);
    } catch (const tidepool::Error& error) {  // It was deleted in between. The next look judges that.
      if (error.status() != TIDEPOOL_NOT_FOUND) throw;
    }
  }
}

void Input::await_news(double most_s) {
  if (!lookout_) {
    tidepool_results_lookout* opened = nullptr;
    tidepool::check(tidepool_results_lookout_open(results_.handle(), simulation_.c_str(), &opened));
    lookout_ = {opened, tidepool_results_lookout_close};
  }
  const auto period_ms = static_cast<uint32_t>(std::ceil(std::clamp(most_s, 0.0, kLongestWaitS) * 1000));
  int is_look_due = 0;
  tidepool::check(tidepool_results_lookout_wait(lookout_.get(), run_ ? run_->handle() : nullptr, from_,
                                                period_ms, &is_look_due));
}

adios2::StepStatus Input::next(double timeout_s, std::optional<tidepool::Step>& step) {
  const auto began = std::chrono::steady_clock::now();
  const auto left_s = [&] { return timeout_s < 0 ? kLongestWaitS : timeout_s - seconds_since(began); };
  while (run_name_.empty()) {
    try {
      find_run();
    } catch (const tidepool::Error& error) {
      if (error.status() != TIDEPOOL_NOT_FOUND || seconds_since(opened_) >= open_timeout_s_) throw;
      if (left_s() <= 0) return adios2::StepStatus::NotReady;
      await_news(std::min(left_s(), open_timeout_s_ - seconds_since(opened_)));
    }
  }
  look_for_restart();
  while (!step) {
    run_of_step_ = listed_.empty() ? run_name_ : listed_.front().second;
    if (!listed_.empty()) {
      step = take_listed();
      continue;
    }
    try {
      step = look_for_step();
      if (!step) forget_run_if_replaced();
      if (!step && find_run()) continue;
      if (!is_list_final_) {
        step.reset();
        list_timeline();
        is_list_final_ = true;
      } else if (!step) {
        return adios2::StepStatus::EndOfStream;
      }
    } catch (const tidepool::Error& error) {
      if (error.status() == TIDEPOOL_NOT_FOUND && !skips_deleted_) {
        if (const std::optional<int64_t> missed = run_->first_missed(from_)) refuse_missed(*missed);
      }
      if (error.status() != TIDEPOOL_TIMEOUT) throw;
      const bool has_restarted = find_run();
      if (!has_restarted && !is_list_final_) list_timeline();
      if (listed_.empty() && left_s() <= 0) return adios2::StepStatus::NotReady;
      if (listed_.empty() && !has_restarted) await_news(left_s());
    }
  }
  from_ = step->number() + 1;
  // An older run's steps give no sign, but a new lookout soon calls for a look.
  if (run_of_step_ != run_name_) lookout_.reset();
  return adios2::StepStatus::OK;
}

}  // namespace tp::adios
