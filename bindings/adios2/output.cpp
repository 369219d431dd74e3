#include "output.hpp"

#include <unistd.h>

#include <atomic>
#include <charconv>
#include <mutex>
#include <utility>

#include "front/capi/engine_calls.hpp"
#include "stored_form.hpp"

namespace tp::adios {

// What this process has written to one simulation.
struct Output::History {
  struct Connection {
    tidepool::Pool pool;
    tidepool::Simulation simulation;
  };

  std::atomic<bool> is_open = false;  // The Output that sets it owns the rest.
  Opening opening;                    // The latest.
  std::string first_run;
  std::string last_run;  // Empty before the first.
  int runs = 0;  // That are named after the first, up to the last. It need not have had a part in all.
  int64_t next_step = 0;
  std::optional<Connection> connection;
};

namespace {

std::shared_ptr<Output::History> history_of(const std::string& pool, const std::string& simulation) {
  static std::mutex mutex;
  // A forked child starts afresh.
  static std::map<std::tuple<pid_t, std::string, std::string>, std::shared_ptr<Output::History>> all;
  const std::scoped_lock lock(mutex);
  return all.try_emplace({getpid(), pool, simulation}, std::make_shared<Output::History>()).first->second;
}

// The number after the steps of the runs that have followed this process's last, if they have any. Every rank
// finds the same, since no step of a new run is complete before all have looked.
std::optional<int64_t> end_of_later_runs(const Output::History& history,
                                         const tidepool::Simulation& simulation, double seconds = 0) {
  int64_t end = 0;
  const tidepool_status status =
      tidepool_engine_step_after(simulation.handle(), history.last_run.c_str(), seconds, &end);
  if (status == TIDEPOOL_NOT_FOUND) return std::nullopt;
  tidepool::check(status);
  return end;
}

// Nothing if the run belongs to an earlier opening, in which this process had no part.
std::optional<tidepool::Simulation> join(const tidepool::Pool& pool, tidepool::Declaration run,
                                         bool appends) {
  // A run that a program has left open may be opened in either mode.
  for (const bool is_marked : {!appends, appends}) {
    run.attributes = is_marked ? tidepool::Attributes{{kModeAttribute, "Write"}} : tidepool::Attributes();
    try {
      const tidepool::Simulation simulation = pool.open(run);
      if (tidepool_engine_was_finished(simulation.handle())) return std::nullopt;
      tidepool::check(tidepool_engine_leave_if_superseded(simulation.handle()));
      return simulation;
    } catch (const tidepool::Error& error) {
      if (error.status() != TIDEPOOL_CONFLICT && error.status() != TIDEPOOL_CLOSED) throw;
    }
  }
  return std::nullopt;
}

std::string default_run(const tidepool::Pool& pool, const std::string& name) {
  const char* run = nullptr;
  tidepool::check(tidepool_engine_default_run(pool.handle(), name.c_str(), &run));
  return run;
}

// Of the newest run that has a step: 1 if it is `first_run`, 2 for the next name, and so on. Otherwise 0.
int count_of_last_run(const tidepool::Pool& pool, const std::string& name, const std::string& first_run) {
  const char* text = "";
  tidepool::check(tidepool_engine_last_run(pool.handle(), name.c_str(), &text));
  const std::string_view run = text;
  if (run == first_run) return 1;
  if (!run.starts_with(first_run + '.')) return 0;
  uint16_t count = 0;
  return std::from_chars(text + first_run.size() + 1, text + run.size(), count).ptr == text + run.size()
             ? count
             : 0;
}

void open_run(Output::History& history, const Settings& settings, const Opening& opening, bool appends) {
  constexpr int kMostPassedOver = 10'000;
  const std::string name = settings.simulation(opening.path);
  if (history.runs > 0 && settings.finishes && !opening.has_file_of(history.opening)) {
    refuse(
        "{} would replace {} as simulation {}: give each its own Name, or set Finish to false to join "
        "them",
        quoted_text(opening.path), quoted_text(history.opening.path), quoted_text(name));
  }
  const tidepool::Pool pool(settings.pool, {.open_timeout = settings.open_timeout_s});
  if (history.runs == 0) history.first_run = settings.run ? *settings.run : default_run(pool, name);
  // A killed job has left its run open, and its ranks at different steps.
  const bool may_follow_a_kill = history.runs == 0 && appends && settings.finishes && opening.ranks > 1;
  const int taken = may_follow_a_kill ? count_of_last_run(pool, name, history.first_run) : history.runs;
  for (int count = taken + 1; count <= taken + kMostPassedOver; ++count) {
    const std::string run = count == 1 ? history.first_run : fmt::format("{}.{}", history.first_run, count);
    const std::optional<tidepool::Simulation> simulation = join(pool,
                                                                {.name = name,
                                                                 .run = count == 1 ? settings.run : run,
                                                                 .writer = opening.rank,
                                                                 .writers = opening.ranks},
                                                                appends);
    if (!simulation) continue;
    const bool keeps_steps = appends && settings.append_after != 0;
    history.next_step =
        keeps_steps ? settings.kept_of(end_of_later_runs(history, *simulation).value_or(history.next_step))
                    : 0;
    history.last_run = run;
    history.runs = count;
    history.connection = {pool, *simulation};
    return;
  }
  refuse("simulation {} has no free run named after {}: give it another Run", quoted_text(name),
         quoted_text(history.first_run));
}

// Whether the run that Close has left open can take the steps of this opening.
bool goes_on(const Output::History& history, const Settings& settings, const Opening& opening, bool appends) {
  constexpr double kPatienceS = 2;
  if (opening.rank != history.opening.rank || opening.ranks != history.opening.ranks) return false;
  if (!appends || !opening.has_file_of(history.opening)) return true;
  if (settings.kept_of(history.next_step) < history.next_step) return false;
  try {
    return !end_of_later_runs(history, history.connection->simulation, kPatienceS);
  } catch (const tidepool::Error& error) {
    if (error.status() != TIDEPOOL_TIMEOUT) throw;
    return true;  // A run that is open goes on without the store.
  }
}

void finish_run(Output::History& history) {
  const Output::History::Connection connection = *std::exchange(history.connection, std::nullopt);
  std::exception_ptr failure;
  const auto attempt = [&](const auto& call) {
    try {
      call();
    } catch (const tidepool::Error&) {
      if (!failure) failure = std::current_exception();
    }
  };
  // An error such as a disputed attribute is told once, in place of finishing. No later Close could finish.
  const auto finish = [&] {
    tidepool_status status = TIDEPOOL_UNAVAILABLE;
    while (status == TIDEPOOL_UNAVAILABLE)  // It outlasts an outage, as the flush does.
      status = tidepool_finish(connection.simulation.handle(), history.next_step - 1, TIDEPOOL_FOREVER);
    tidepool::check(status);
  };
  attempt([&] { connection.simulation.flush(); });
  attempt(finish);
  if (failure) attempt(finish);
  attempt([&] { connection.pool.close(); });
  if (failure) std::rethrow_exception(failure);
}

}  // namespace

Output::Output(const Settings& settings, const Opening& opening, bool appends)
    : history_(history_of(settings.pool, settings.simulation(opening.path))), finishes_(settings.finishes) {
  if (history_->is_open.exchange(true)) {
    refuse("{} and another open file would both be simulation {}: give each its own Name",
           quoted_text(opening.path), quoted_text(settings.simulation(opening.path)));
  }
  try {
    if (history_->connection && (finishes_ || !goes_on(*history_, settings, opening, appends)))
      finish_run(*history_);
    if (!history_->connection) open_run(*history_, settings, opening, appends);
    history_->opening = opening;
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
  finish_run(*history_);
}

}  // namespace tp::adios
