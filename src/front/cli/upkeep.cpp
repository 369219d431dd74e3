#include <mutex>

#include "common/base/machine.hpp"
#include "common/env/loop.hpp"
#include "front/cli/results_options.hpp"
#include "helper/upkeep/share.hpp"
#include "helper/upkeep/visit.hpp"

namespace tp::cli::upkeep_command {
namespace {

constexpr unsigned kMostThreads = 8;  // Each takes up to 150 MiB.

upkeep::TimeOfDay own_time() {
  return upkeep::agree_on_time({to_ms(std::chrono::system_clock::now().time_since_epoch())});
}

Result<upkeep::WindowResult> compute(Store& store, const upkeep::WindowPlan& plan) {
  upkeep::WindowResult total;
  std::mutex mutex;
  const auto add = [&](upkeep::WindowResult&& share) {
    const std::lock_guard lock(mutex);
    merge_into(total, std::move(share));
  };
  return for_each_in_parallel(
             plan.shares.size(), std::min(usable_cores(), kMostThreads),
             [&](size_t share) { return compute_share(store, share_of(plan, share)).map(add); })
      .map([&] { return std::move(total); });
}

Result<> catch_up(const Run& run) {
  upkeep::VisitReport report{.has_moved = true};
  uint64_t windows = 0;
  uint64_t deleted = 0;
  while (report.has_moved && !report.is_over) {
    upkeep::Visit visit(run.store(), note_name(run.id()), run.id());
    visit.begin();
    while (const upkeep::WindowPlan* plan = visit.next_window())
      visit.publish(compute(run.store(), *plan), own_time());
    report = visit.end(own_time());
    windows += report.windows;
    deleted += report.deleted;
  }
  fmt::print("Published {} windows of {}, and deleted {} steps\n", windows, to_string(run.id()), deleted);
  return report.problem.empty() ? Result<>()
                                : fail(Code::kUnavailable, "the rest must wait: {}", report.problem);
}

Action define(CLI::App& app) {
  auto options = std::make_shared<RunOptions>();
  options->add_to(app);
  return [options] { return options->open().and_then(catch_up); };
}

const Command kCommand("upkeep", "Publish a run's windows and expire its steps now, with or without a pool",
                       define);

}  // namespace
}  // namespace tp::cli::upkeep_command
