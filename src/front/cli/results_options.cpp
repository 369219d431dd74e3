#include "front/cli/results_options.hpp"

namespace tp::cli {

void RunOptions::add_store_to(CLI::App& app) {
  app.add_option("STORE", store, "A store's folder or s3:// location, a pool's folder, or a pool file")
      ->required();
}

void RunOptions::add_to(CLI::App& app, const char* run_help) {
  add_store_to(app);
  add_run_to(app, run_help);
}

void RunOptions::add_run_to(CLI::App& app, const char* run_help) {
  app.add_option("NAME", name, "The simulation")->required();
  app.add_option_function<std::string>(
      "--run", [this](const std::string& id) { run = id; }, run_help);
}

Result<Run> RunOptions::open() const {
  return Reader::open(store).and_then([this](const Reader& reader) { return reader.run(name, run); });
}

Result<Run> RunOptions::open_unambiguous() const {
  return Reader::open(store).and_then(
      [this](const Reader& reader) { return reader.unambiguous_run(name, run); });
}

void note_private(size_t simulations) {
  if (simulations > 0)
    fmt::print(stderr, "This leaves out {} that this account may not read.\n",
               counted(simulations, "private simulation"));
}

std::string steps_text(const std::vector<int64_t>& steps) {
  return steps.empty() ? "none" : fmt::format("{} to {} ({})", steps.front(), steps.back(), steps.size());
}

std::function<void(size_t, size_t)> step_progress() {
  using Clock = std::chrono::steady_clock;
  return [shown = Clock::now()](size_t done, size_t total) mutable {
    if (Clock::now() - shown < std::chrono::seconds(1)) return;
    shown = Clock::now();
    fmt::print(stderr, "{} of {} steps\n", done, total);
  };
}

}  // namespace tp::cli
