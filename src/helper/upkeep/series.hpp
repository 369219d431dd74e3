// The run that has another's windows of one length. It has no writer and no ledger. Calls block.
#pragma once

#include "common/store/upkeep_files.hpp"
#include "helper/upkeep/plan.hpp"

namespace tp::upkeep {

class Series {
 public:
  // Declares the run, unless `progress` names it. Nothing if its folder has left the store since. `progress`
  // must outlive the series, which keeps it up to date.
  static Result<std::optional<Series>> open(const Run& source, uint32_t length, WindowProgress& progress);

  // Passes the windows that are published, and plans the next, if the source's first `published` steps fill
  // it or are all that it will have.
  Result<std::optional<WindowPlan>> plan_next(StepIndex published, bool are_all);
  // Marks it as closed or finished, as its source is.
  Result<> close();

  // A user may close it too, which ends its windows.
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  // Whether the window that has this step of the source is whole in the store, with each result that the
  // field asks of it.
  Result<bool> has_results(StepIndex step, const FieldSpec& field, uint32_t level);

 private:
  Series(Run source, Run target, uint32_t length, uint64_t first, WindowProgress& progress)
      : source_(std::move(source)),
        target_(std::move(target)),
        length_(length),
        first_(first),
        progress_(&progress) {}

  Result<bool> settle_if_published(StepIndex index);

  Run source_;
  Run target_;
  uint32_t length_;
  uint64_t first_;  // The window that is the target's first step.
  WindowProgress* progress_;
  bool is_closed_ = false;
  std::optional<uint64_t> checked_;  // The window that has_results() has last looked at, and its fields.
  std::vector<WholeField> checked_fields_;
};

}  // namespace tp::upkeep
