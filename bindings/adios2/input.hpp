// The steps of a simulation, one after another, as they are published.
#pragma once

#include <deque>
#include <tidepool/results.hpp>

#include "front/capi/lookout_calls.hpp"
#include "settings.hpp"
#include "types.hpp"

namespace tp::adios {

// Follows the run that the settings name, or else the timeline.
class Input {
 public:
  Input(const Settings& settings, const std::string& path);

  // Sets `step` if the status is OK. A negative timeout is none.
  adios2::StepStatus next(double timeout_s, std::optional<tidepool::Step>& step);
  // Of the step that it gave last.
  [[nodiscard]] const std::string& run_of_step() const { return run_of_step_; }
  // Of the published steps that next() has yet to give.
  size_t count_ahead(std::optional<tidepool::Step>& last);

 private:
  [[nodiscard]] std::vector<std::string> runs_named() const;
  // Takes up the newest run that has not ended without a step, and says whether that is another than before.
  bool find_run();
  void forget_run_if_replaced();
  void list_timeline();
  void look_for_restart();
  // Its first step from here on that has been deleted, if the timeline would take that from it.
  [[nodiscard]] std::optional<int64_t> missed_in(const tidepool::Run& run, const std::string& name) const;
  // Adds each run's first step that has been missed, so that the error comes in its turn.
  void list_missed_steps();
  // Nothing if the step has been deleted since, and may be passed over.
  std::optional<tidepool::Step> take_listed();
  // Run::wait() with one look, however long the store takes.
  [[nodiscard]] std::optional<tidepool::Step> look_for_step() const;
  void await_news(double most_s);

  tidepool::Results results_;
  std::string simulation_;
  std::optional<std::string> named_run_;
  bool skips_deleted_;
  double open_timeout_s_;
  std::chrono::steady_clock::time_point opened_ = std::chrono::steady_clock::now();
  std::string run_name_;
  std::string run_of_step_;
  std::optional<tidepool::Run> run_;
  std::deque<std::pair<int64_t, std::string>> listed_;  // Of the timeline, when it was last listed.
  int64_t from_ = INT64_MIN;
  // Until this run's first step, older ones may publish more, and it is not known which of theirs it
  // replaces.
  bool is_list_final_ = true;
  std::chrono::steady_clock::time_point next_look_;
  std::shared_ptr<tidepool_results_lookout> lookout_;
};

}  // namespace tp::adios
