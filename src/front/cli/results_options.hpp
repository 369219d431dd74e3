// What the commands that work on a store of results share.
#pragma once

#include "common/base/wording.hpp"
#include "front/cli/command.hpp"
#include "results/reader/reader.hpp"

namespace tp::cli {

// STORE NAME [--run RUN]
struct RunOptions {
  std::string store;
  std::string name;
  std::optional<std::string> run;

  void add_store_to(CLI::App& app);
  void add_run_to(CLI::App& app, const char* run_help);
  void add_to(CLI::App& app, const char* run_help = "Which run; the newest by default");
  [[nodiscard]] Result<Run> open() const;
  // For commands that must not guess: without --run, the simulation must have only one.
  [[nodiscard]] Result<Run> open_unambiguous() const;
};

// Tells on standard error that so many are left out, if any are.
void note_private(size_t simulations);

// Such as "0 to 100 (3)", or "none".
std::string steps_text(const std::vector<int64_t>& steps);

// Shows how many steps are done on standard error, once a second at most.
std::function<void(size_t done, size_t total)> step_progress();

}  // namespace tp::cli
