#include "input.hpp"

#include <thread>

namespace tp::adios {
namespace {

constexpr double kDefaultOpenTimeoutS = 30;
constexpr std::chrono::milliseconds kLookPeriod{50};
constexpr double kRestartLookPeriodS = 1;

double seconds_since(std::chrono::steady_clock::time_point then) {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - then).count();
}

}  // namespace

Input::Input(const Settings& settings, const std::string& path)
    : results_(settings.pool),
      simulation_(settings.simulation(path)),
      named_run_(settings.run),
      open_timeout_s_(settings.open_timeout_s > 0 ? settings.open_timeout_s : kDefaultOpenTimeoutS) {}

bool Input::find_run() {
  const std::vector<std::string> runs = named_run_ ? std::vector{*named_run_} : results_.runs(simulation_);
  if (runs.at(runs.size() - 1) == run_name_ && run_) return false;
  run_ = results_.run(simulation_, runs.back());
  may_lack_older_steps_ = !named_run_;
  if (!named_run_) list_timeline();
  run_name_ = runs.back();
  return true;
}

void Input::list_timeline() {
  std::ranges::copy_if(results_.timeline(simulation_), std::back_inserter(listed_),
                       [&](const auto& source) { return source.first >= from_; });
}

std::optional<tidepool::Step> Input::take_listed() {
  std::optional<tidepool::Step> step;
  try {
    const auto& [number, run] = listed_.front();
    step = (run == run_name_ ? *run_ : results_.run(simulation_, run)).step(number);
  } catch (const tidepool::Error& error) {
    if (error.status() != TIDEPOOL_NOT_FOUND) throw;
  }
  listed_.pop_front();
  return step;
}

adios2::StepStatus Input::next(double timeout_s, std::optional<tidepool::Step>& step) {
  const auto began = std::chrono::steady_clock::now();
  const auto left_s = [&] { return timeout_s < 0 ? kRestartLookPeriodS : timeout_s - seconds_since(began); };
  while (run_name_.empty()) {
    try {
      find_run();
    } catch (const tidepool::Error& error) {
      if (error.status() != TIDEPOOL_NOT_FOUND || seconds_since(opened_) >= open_timeout_s_) throw;
      if (left_s() <= 0) return adios2::StepStatus::NotReady;
      std::this_thread::sleep_for(kLookPeriod);
    }
  }
  while (!step) {
    if (!listed_.empty()) {
      step = take_listed();
      continue;
    }
    try {
      const std::chrono::duration<double> slice(std::min(left_s(), kRestartLookPeriodS));
      step = run_->wait(from_, std::chrono::ceil<std::chrono::milliseconds>(slice));
      if (!step && !find_run()) return adios2::StepStatus::EndOfStream;
      if (step && std::exchange(may_lack_older_steps_, false)) {
        step.reset();
        list_timeline();
      }
    } catch (const tidepool::Error& error) {
      if (error.status() != TIDEPOOL_TIMEOUT) throw;
      if (!find_run() && left_s() <= 0) return adios2::StepStatus::NotReady;
    }
  }
  from_ = step->number() + 1;
  return adios2::StepStatus::OK;
}

}  // namespace tp::adios
