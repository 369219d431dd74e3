// A run's windows of one length, or its derived steps, and the run that has them, which has no writer and no
// ledger. Calls block.
#pragma once

#include "common/store/window_receipts.hpp"
#include "helper/upkeep/plan.hpp"
#include "helper/upkeep/thinning.hpp"

namespace tp::upkeep {

// Release 0.3.0 left no trace of windows in their source's folder. Once they are archived, the source looks
// like a run that never had any. If it has deleted steps, publishing them again would give other values, so
// only a person can decide.
enum class OldWindows : uint8_t { kAsk, kPublish, kSkip };

class Series {
 public:
  // `progress` must outlive the series, which keeps it up to date.
  Series(Store& store, Run source, uint32_t length, WindowProgress& progress, std::vector<WindowsHome> homes)
      : store_(store),
        source_(std::move(source)),
        length_(length),
        steps_(steps_in_window(length)),
        progress_(progress),
        homes_(std::move(homes)) {}

  // Finds the run of windows, or declares the source's first. The other calls need it to have succeeded.
  // The note accounts for the deletions before the step `thinned`. False if a person must decide.
  Result<bool> open(bool may_declare, StepIndex thinned, OldWindows old);
  // Passes the windows that are published, and plans the next, if the source's first `published` steps fill
  // it or are all that it will have.
  Result<std::optional<WindowPlan>> plan_next(StepIndex published, bool are_all);
  // Marks it as closed or finished, as its source is.
  Result<> close();

  // A user may close it too, which ends its windows.
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  // An error if its folder has left the store while it was open.
  [[nodiscard]] Result<> check_is_there() const;
  // Whether the window that has this step of the source has these results. It must be published.
  Result<StepFacts::Windows> look_up(StepIndex step, std::span<const std::string> results, uint32_t level);
  // That window, or its summary if it has been dropped. Nothing if the store has neither. It must be
  // published.
  [[nodiscard]] Result<std::optional<Step>> window_of(StepIndex step) const;
  // The run of derived steps, if those ask for windows of their own.
  [[nodiscard]] std::optional<RunId> follower() const;

 private:
  Result<bool> begin_first(StepIndex thinned, OldWindows old);
  Result<> declare();
  Result<> take_target(const RunInfo& info);
  Result<> take_up_from_note();
  Result<> note_home(const RunId& target);
  [[nodiscard]] Error absence() const;
  [[nodiscard]] Result<WindowReceipt> examine(uint64_t window) const;
  [[nodiscard]] Result<> check_has_no_gap() const;
  [[nodiscard]] Result<WindowPlan> plan(StepIndex end) const;
  Result<bool> settle_if_published(uint64_t window);

  Store& store_;
  Run source_;
  uint32_t length_;  // Or kDerivedSeries.
  uint32_t steps_;   // In a window.
  WindowProgress& progress_;
  std::vector<WindowsHome> homes_;
  std::optional<Run> target_;  // Unless it is away, or not declared.
  uint64_t first_ = 0;         // The window that is the target's first step.
  bool is_of_earlier_release_ = false;
  StepIndex inherited_ = 0;  // So many of its windows need no note that they were begun.
  bool is_closed_ = false;
  std::optional<uint64_t> checked_;  // The window that look_up() has last looked at, and what it has.
  WindowReceipt checked_receipt_;
};

}  // namespace tp::upkeep
