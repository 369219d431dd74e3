#include "output.hpp"

#include <unistd.h>

#include <atomic>
#include <filesystem>
#include <mutex>
#include <utility>

#include "common/base/digest.hpp"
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
  Opening opening;                    // The latest. Its path is empty before the first.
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

// A path need not be text that an attribute can hold.
std::string note_on(const std::string& path) {
  const std::filesystem::path file = (std::filesystem::path(path) / "").lexically_normal().parent_path();
  return check_attributes({{kFileNote, {.text = file}}})
             ? file.string()
             : fmt::format("~{:016x}", checksum(bytes_of(file.string())));
}

// Several files make up the simulation, and those before the first of this run stay.
bool joins_files(const Settings& settings) { return settings.name && !settings.finishes; }

tidepool::Simulation open_own_run(const tidepool::Pool& pool, const Settings& settings,
                                  const Opening& opening, bool appends) {
  const std::string name = settings.simulation(opening.path);
  const tidepool::Attributes mode{{kModeAttribute, tidepool::Attribute(std::string("Write"))}};
  const std::vector<tidepool_attribute> attributes = tidepool::detail::c_attributes(mode);
  std::vector<tidepool::detail::FieldLists> lists(settings.derived.size());
  std::vector<tidepool_field> derived(lists.size());
  std::ranges::transform(settings.derived, lists, derived.begin(), tidepool::detail::c_derived);
  const tidepool_declaration declaration{.struct_size = sizeof(tidepool_declaration),
                                         .name = name.c_str(),
                                         .run = settings.run ? settings.run->c_str() : nullptr,
                                         .step_stride = 1,
                                         .fields = derived.data(),
                                         .field_count = derived.size(),
                                         .attributes = attributes.data(),
                                         .attribute_count = appends ? 0 : attributes.size(),
                                         .writer = opening.rank,
                                         .writers = opening.ranks,
                                         .keep_if = settings.keep_if ? settings.keep_if->c_str() : nullptr};
  tidepool_sim* sim = nullptr;
  tidepool::check(
      tidepool_engine_open(pool.handle(), &declaration, mix(opening.members, opening.count), &sim));
  return tidepool::Simulation({std::make_shared<tidepool::Pool>(pool), sim});
}

int64_t first_step(const tidepool::Simulation& simulation, const Settings& settings, const Opening& opening,
                   bool appends) {
  int64_t number = 0;
  if (appends && settings.append_after != 0) {
    tidepool::check(tidepool_engine_follow(simulation.handle(), &number));
    return settings.kept_of(number);
  }
  if (!appends && joins_files(settings))
    tidepool::check(tidepool_engine_find_file(simulation.handle(), note_on(opening.path).c_str(), &number));
  // No step of this run can be published without its rank 0.
  if (opening.rank == 0) tidepool::check(tidepool_engine_supersede(simulation.handle()));
  return number;
}

void open_run(Output::History& history, const Settings& settings, const Opening& opening, bool appends) {
  if (!history.opening.path.empty() && settings.finishes && !opening.has_file_of(history.opening)) {
    refuse(
        "{} would replace {} as simulation {}: give each its own Name, or set Finish to false to join "
        "them",
        quoted_text(opening.path), quoted_text(history.opening.path),
        quoted_text(settings.simulation(opening.path)));
  }
  const tidepool::Pool pool(settings.pool, {.open_timeout = settings.open_timeout_s});
  const tidepool::Simulation simulation = open_own_run(pool, settings, opening, appends);
  if (!settings.finishes) tidepool::check(tidepool_engine_leave_open(simulation.handle()));
  history.next_step = first_step(simulation, settings, opening, appends);
  history.connection = {pool, simulation};
}

// Whether the run that Close has left open can take the steps of this opening.
bool goes_on(const Output::History& history, const Settings& settings, const Opening& opening, bool appends) {
  if (opening.members != history.opening.members) return false;
  tidepool_sim* const sim = history.connection->simulation.handle();
  bool is_open = false;
  tidepool::check(tidepool_engine_is_open(sim, &is_open));
  if (!is_open || !appends || !opening.has_file_of(history.opening)) return is_open;
  if (settings.kept_of(history.next_step) < history.next_step) return false;
  // One that has written the file anew has closed nothing.
  bool is_superseded = false;
  tidepool::check(tidepool_engine_is_superseded(sim, &is_superseded));
  return !is_superseded;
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

// Its steps were saved when their files were closed, and whoever has appended since has closed it.
void leave_run(Output::History& history) {
  try {
    finish_run(history);
  } catch (const tidepool::Error& error) {
    if (error.status() != TIDEPOOL_CLOSED) throw;
  }
}

}  // namespace

uint64_t Output::count(const Settings& settings, const Opening& opening) {
  static std::mutex mutex;
  static std::map<std::pair<std::string, uint64_t>, uint64_t> counts;  // A pool may have several spellings.
  const std::scoped_lock lock(mutex);
  return ++counts[{settings.simulation(opening.path), opening.members}];
}

Output::Output(const Settings& settings, const Opening& opening, bool appends)
    : history_(history_of(settings.pool, settings.simulation(opening.path))), finishes_(settings.finishes) {
  if (history_->is_open.exchange(true)) {
    refuse("{} and another open file would both be simulation {}: give each its own Name",
           quoted_text(opening.path), quoted_text(settings.simulation(opening.path)));
  }
  try {
    if (history_->connection && (finishes_ || !goes_on(*history_, settings, opening, appends)))
      leave_run(*history_);
    if (!history_->connection) open_run(*history_, settings, opening, appends);
    history_->opening = opening;
  } catch (...) {
    history_->is_open = false;
    throw;
  }
}

Output::~Output() { history_->is_open = false; }

int64_t Output::next_step() const { return history_->next_step; }

std::string Output::file() const { return note_on(history_->opening.path); }

tidepool::StepWriter Output::begin_step() {
  return history_->connection->simulation.step(history_->next_step++);
}

void Output::close() {
  if (!finishes_) return history_->connection->simulation.flush();
  finish_run(*history_);
}

}  // namespace tp::adios
