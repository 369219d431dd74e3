// Counts the messages, bytes and calls to the store of each phase in the life of a simulated pool and its
// jobs.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "counted_job.hpp"

namespace tp::testing {
namespace {

struct Plan {
  size_t least_helpers = 128;
  size_t most_helpers = 1024;
  uint32_t runs = 160;
  uint32_t ranks = 871;
  uint32_t largest = 21'600;
  bool details = false;
};

void show(std::string_view phase, const Costs& costs, double cpu_s, bool details) {
  const Tally total = costs.total();
  fmt::print("| {} | {} | {:.1f} | {} | {} | {:.1f} | {:.1f} |\n", phase, total.requests, total.bytes / 1e6,
             costs.pairs.size(), costs.of_store(), costs.disk_bytes / 1e6, cpu_s);
  if (details) {
    for (const auto& [type, tally] : costs.messages)
      fmt::print("    type {:3}: {:9} requests, {:9.2f} MB\n", type, tally.requests, tally.bytes / 1e6);
    for (const auto& [kind, calls] : costs.store_calls) fmt::print("    store: {:9} {}\n", calls, kind);
  }
  std::fflush(stdout);
}

void count(const Plan& plan) {
  CountedPool pool(plan.least_helpers);
  pool.scheduler.most_events = UINT64_MAX;
  CountedJobs jobs(pool);
  std::vector<JobShape> shapes;
  for (uint32_t run = 0; run < plan.runs; ++run) {
    shapes.push_back({.ranks = run == 0 ? plan.largest : plan.ranks, .start_spread = 5s});
  }
  const auto phase = [&](std::string_view name, const std::function<void()>& work) {
    const std::clock_t began = std::clock();
    work();
    show(name, pool.take_costs(), static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC, plan.details);
  };
  fmt::print("| Phase | Requests | MB | Pairs that talk | Calls to the store | MB to disks | CPU-s |\n");
  fmt::print("|---|--:|--:|--:|--:|--:|--:|\n");
  phase("Growth", [&] { pool.resize(plan.most_helpers, 5s); });
  phase("Launches", [&] { jobs.launch(shapes); });
  phase("First step", [&] { jobs.send_step(); });
  phase("30 s of rest", [&] { pool.scheduler.run_for(30s); });
  phase("One helper leaves, and a step", [&] {
    pool.resize(plan.most_helpers - 1, 0s);
    jobs.send_step();
  });
  phase("Shrink", [&] { pool.resize(plan.least_helpers); });
  phase("Next step", [&] { jobs.send_step(); });
  phase("Finish", [&] { jobs.finish(); });
  const auto slowest = std::ranges::max_element(jobs.jobs, {}, &CountedJob::worst_stall);
  fmt::print("\nWorst stall: {:.2f} simulated seconds\n", to_seconds(slowest->worst_stall));
}

}  // namespace
}  // namespace tp::testing

int main(int argc, char** argv) {
  tp::testing::Plan plan;
  CLI::App app("Counts what each phase costs a simulated pool.");
  app.option_defaults()->always_capture_default();
  app.add_option("--least-helpers", plan.least_helpers)->check(CLI::Range(3, 100'000));
  app.add_option("--most-helpers", plan.most_helpers)->check(CLI::Range(4, 100'000));
  app.add_option("--runs", plan.runs)->check(CLI::PositiveNumber);
  app.add_option("--ranks", plan.ranks, "Of each run but the first")->check(CLI::PositiveNumber);
  app.add_option("--largest", plan.largest, "Ranks of the first run")->check(CLI::PositiveNumber);
  app.add_flag("--details", plan.details, "Give each type of message and of call");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::err);
  tp::testing::count(plan);
}
