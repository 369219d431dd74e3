#include <mutex>

#include "common/base/machine.hpp"
#include "common/env/loop.hpp"
#include "front/cli/results_options.hpp"
#include "helper/upkeep/derived_analyses.hpp"
#include "helper/upkeep/share.hpp"
#include "helper/upkeep/visit.hpp"
#include "operator/admin/admin_client.hpp"

namespace tp::cli::upkeep_command {
namespace {

constexpr unsigned kMostThreads = 8;  // Each takes up to 150 MiB.

// This machine's clock, beside those of the pool's machines if the command was given a pool that answers.
class Clocks {
 public:
  explicit Clocks(const std::string& store) {
    const Result<PoolFile> pool = read_pool_file(store);
    if (!pool) return;
    is_of_local_pool_ = !pool->seeds.empty() && std::ranges::all_of(pool->seeds, upkeep::is_local_pool_at);
    const int64_t asked = own_unix_ms();
    const std::map<std::string, int64_t> told = AdminClient(*pool).read_clocks();
    std::vector<int64_t> leads;
    leads.reserve(told.size());
    for (const auto& [host, unix_ms] : told)
      leads.push_back(std::clamp<int64_t>(0, unix_ms - own_unix_ms(), unix_ms - asked));
    // One of them may be this machine, so it does not count beside them.
    if (!leads.empty()) lead_ = upkeep::agree_on_time(leads);
  }

  [[nodiscard]] upkeep::TimeOfDay now() const {
    const int64_t own = own_unix_ms();
    return {own + std::min<int64_t>(0, lead_.earliest_unix_ms),
            own + std::max<int64_t>(0, lead_.latest_unix_ms), lead_.clocks, is_of_local_pool_};
  }

 private:
  static int64_t own_unix_ms() { return to_ms(std::chrono::system_clock::now().time_since_epoch()); }

  upkeep::TimeOfDay lead_;  // Of the pool's clocks over this machine's.
  bool is_of_local_pool_ = false;
};

Result<upkeep::WindowResult> compute(Store& store, const upkeep::WindowPlan& plan) {
  upkeep::WindowResult total;
  std::mutex mutex;
  const auto add = [&](upkeep::WindowResult&& share) {
    const std::lock_guard lock(mutex);
    merge_into(total, std::move(share));
  };
  return for_each_in_parallel(
             plan.share_count(), std::min(usable_cores(), kMostThreads),
             [&](size_t share) { return compute_share(store, share_of(plan, share)).map(add); })
      .and_then([&] { return analyse_alone(store, plan, total); })
      .map([&] { return std::move(total); });
}

Result<> catch_up(Store& store, const RunId& run, const Clocks& clocks, upkeep::OldWindows old) {
  upkeep::VisitReport report{.has_moved = true};
  std::optional<RunId> follower;
  uint64_t windows = 0;
  uint64_t deleted = 0;
  std::string doubt;
  while (report.has_moved && !report.is_over) {
    upkeep::Visit visit(store, note_name(run), run, old);
    visit.begin();
    while (const upkeep::WindowPlan* plan = visit.next_window())
      visit.publish(compute(store, *plan), clocks.now());
    report = visit.end(clocks.now());
    windows += report.windows;
    deleted += report.deleted;
    if (doubt.empty()) doubt = report.doubt;
    if (report.follower) follower = report.follower;
  }
  fmt::print("Published {} windows of {}, and deleted {} steps\n", windows, to_string(run), deleted);
  if (!doubt.empty()) fmt::print("keep_if could not be evaluated: {}\n", doubt);
  if (Result<> done = follower ? catch_up(store, *follower, clocks, old) : Result<>(); !done) return done;
  if (report.awaits_request) fmt::print("It gets windows only on request: {}\n", report.problem);
  return report.problem.empty() || report.awaits_request
             ? Result<>()
             : fail(Code::kUnavailable, "the rest must wait: {}", report.problem);
}

Action define(CLI::App& app) {
  auto options = std::make_shared<RunOptions>();
  options->add_to(app);
  auto choice = std::make_shared<std::string>();
  app.add_option("--old-windows", *choice,
                 "For a run of release 0.3.0 with deleted steps and no windows: publish them from the steps "
                 "that are left, or skip them because they are archived")
      ->check(CLI::IsMember({"publish", "skip"}));
  return [options, choice] {
    using upkeep::OldWindows;
    const OldWindows old = choice->empty()     ? OldWindows::kAsk
                           : *choice == "skip" ? OldWindows::kSkip
                                               : OldWindows::kPublish;
    return options->open().and_then(
        [&](const Run& run) { return catch_up(run.store(), run.id(), Clocks(options->store), old); });
  };
}

const Command kCommand(
    Audience::kOperators, "upkeep",
    "Publish a run's windows and derived fields and expire its steps now, with or without a pool", define);

}  // namespace
}  // namespace tp::cli::upkeep_command
