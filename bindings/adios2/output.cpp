#include "output.hpp"

#include <atomic>
#include <mutex>
#include <utility>

namespace tp::adios {

// What this process has written to one simulation.
struct Output::History {
  struct Connection {
    tidepool::Pool pool;
    tidepool::Simulation simulation;
  };

  std::atomic<bool> is_open = false;  // The Output that sets it owns the rest.
  std::string path;
  std::string first_run;
  int runs = 0;
  int64_t next_step = 0;
  std::optional<Connection> connection;
};

namespace {

std::shared_ptr<Output::History> history_of(const std::string& pool, const std::string& simulation) {
  static std::mutex mutex;
  static std::map<std::pair<std::string, std::string>, std::shared_ptr<Output::History>> all;
  const std::scoped_lock lock(mutex);
  return all.try_emplace({pool, simulation}, std::make_shared<Output::History>()).first->second;
}

int64_t first_appended_step(const tidepool::Simulation& simulation, const std::string& name) {
  try {
    return simulation.step_after_saved();
  } catch (const tidepool::Error& error) {
    refuse("cannot tell where to append to {}, so give the parameter AppendAfterSteps: {}", quoted_text(name),
           error.what());
  }
}

void open_run(Output::History& history, const Settings& settings, const Opening& opening, bool appends) {
  const std::string name = settings.simulation(opening.path);
  const bool is_first = history.runs == 0;
  if (!is_first && history.path != opening.path) {
    refuse(
        "{} would replace {} as simulation {}: give each its own Name, or set Finish to false to join "
        "them",
        quoted_text(opening.path), quoted_text(history.path), quoted_text(name));
  }
  const tidepool::Pool pool(settings.pool, {.open_timeout = settings.open_timeout_s});
  const tidepool::Simulation simulation =
      pool.open({.name = name,
                 .run = is_first ? settings.run : fmt::format("{}.{}", history.first_run, history.runs + 1),
                 .writer = opening.rank,
                 .writers = opening.ranks});
  if (!appends) {
    history.next_step = 0;
  } else if (settings.append_after >= 0) {
    history.next_step = settings.append_after;
  } else if (is_first) {
    history.next_step = first_appended_step(simulation, name);
  }
  if (is_first) history.first_run = simulation.run();
  ++history.runs;
  history.path = opening.path;
  history.connection = {pool, simulation};
}

}  // namespace

Output::Output(const Settings& settings, const Opening& opening, bool appends)
    : history_(history_of(settings.pool, settings.simulation(opening.path))), finishes_(settings.finishes) {
  if (history_->is_open.exchange(true)) {
    refuse("{} and another open file would both be simulation {}: give each its own Name",
           quoted_text(opening.path), quoted_text(settings.simulation(opening.path)));
  }
  try {
    if (finishes_ || !history_->connection) open_run(*history_, settings, opening, appends);
  } catch (...) {
    history_->is_open = false;
    throw;
  }
}

Output::~Output() { history_->is_open = false; }

int64_t Output::next_step() const { return history_->next_step; }

tidepool::StepWriter Output::begin_step() {
  return history_->connection->simulation.step(history_->next_step++);
}

void Output::close() {
  if (!finishes_) return history_->connection->simulation.flush();
  const auto [pool, simulation] = *std::exchange(history_->connection, std::nullopt);
  simulation.finish(history_->next_step - 1);
  pool.close();
}

}  // namespace tp::adios
