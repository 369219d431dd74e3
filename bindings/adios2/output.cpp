#include "output.hpp"

#include <atomic>
#include <mutex>
#include <tidepool/results.hpp>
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
  std::string last_run;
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

// The program's other ranks may be ahead of this one, and have opened its next runs.
bool has_foreign_successor(const Output::History& history, const std::vector<std::string>& runs) {
  const auto is_foreign = [&](const std::string& run) {
    const std::string own = history.first_run + ".";
    return !run.starts_with(own) || run.find_first_not_of("0123456789", own.size()) != std::string::npos;
  };
  return std::any_of(runs.rbegin(), std::find(runs.rbegin(), runs.rend(), history.last_run), is_foreign);
}

// The number after the simulation's last step. Every rank finds the same, since no step of the new run is
// complete before all have looked. Those of the program's own last run may not be either, so it counts them.
int64_t end_of_steps(const Output::History& history, const tidepool::Simulation& simulation,
                     const tidepool::Results& results, const std::string& name) {
  const bool is_own = history.runs > 0 && !has_foreign_successor(history, results.runs(name));
  return is_own ? history.next_step : simulation.step_after_saved();
}

int64_t first_appended_step(const Output::History& history, const Settings& settings,
                            const tidepool::Simulation& simulation, const std::string& name) {
  if (settings.first_step) return history.runs > 0 ? history.next_step : *settings.first_step;
  if (settings.append_after == 0) return 0;
  try {
    const int64_t end = end_of_steps(history, simulation, tidepool::Results(settings.pool), name);
    return settings.append_after < 0 ? end : std::min(end, settings.append_after);
  } catch (const tidepool::Error& error) {
    refuse("cannot tell where to append to {}: {}. The parameter AppendAtStep can say it", quoted_text(name),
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
  history.next_step = appends ? first_appended_step(history, settings, simulation, name) : 0;
  if (is_first) history.first_run = simulation.run();
  history.last_run = simulation.run();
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
  const History::Connection connection = *std::exchange(history_->connection, std::nullopt);
  std::exception_ptr failure;
  const auto attempt = [&](const auto& call) {
    try {
      call();
    } catch (const tidepool::Error&) {
      if (!failure) failure = std::current_exception();
    }
  };
  // An error such as a disputed attribute is told once, in place of finishing. No later Close could finish.
  const auto finish = [&] { connection.simulation.finish(history_->next_step - 1); };
  attempt(finish);
  if (failure) attempt(finish);
  attempt([&] { connection.pool.close(); });
  if (failure) std::rethrow_exception(failure);
}

}  // namespace tp::adios
