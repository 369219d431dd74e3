#include "operator/dashboard/dashboard.hpp"

#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>

#include "operator/admin/services.hpp"
#include "operator/dashboard/server.hpp"
#include "operator/dashboard/usage_watch.hpp"
#include "operator/dashboard/views.hpp"

namespace tp::dashboard {
namespace {

constexpr int kLooksBetweenChecks = 2;  // Each writes to etcd and the store.
constexpr int kLooksBetweenMeasurements = 5;
constexpr int kLooksBetweenListings = 30;
constexpr Duration kStorePatience = 250ms;  // A later answer goes into a later look.
constexpr Duration kStartPatience = 10s;

int64_t unix_ms() { return to_ms(std::chrono::system_clock::now().time_since_epoch()); }

// What a look has helpers read from the store.
struct StoreReading {
  std::optional<Result<LeftRuns>> listing;
  std::vector<RunSummary> left;  // Those with unpublished blocks, so that a later dashboard still shows them.
  std::vector<RunId> runs;
  std::vector<Result<RunStatus>> statuses;
};

StoreReading read_store(const std::unique_ptr<AdminClient>& client, bool lists, std::vector<RunId> runs) {
  StoreReading reading{.runs = std::move(runs)};
  if (lists) reading.listing = client->add_left_runs(reading.left, "");
  reading.statuses = client->run_statuses(reading.runs);
  return reading;
}

Result<StoredSteps> list_stored(const Reader& reader, const RunId& id) {
  const Result<Run> run = reader.run(id.name, id.run);
  if (!run) return fail(run.error());
  if (!id.finds(run->id())) return fail(Code::kNotFound, "another run has its name");
  return list_steps(run->store(), run->info()).map([](const std::vector<StepState>& steps) {
    return StoredSteps{static_cast<StepIndex>(steps.size()),
                       static_cast<StepIndex>(std::ranges::count(steps, StepState::kDeleted))};
  });
}

// One thread refreshes the board. Others wait for the store, so a slow store never delays the news of a
// stall. None holds the lock while it waits.
class Watcher {
 public:
  // With `is_patient` it does wait for the store, so that the first page is whole.
  void refresh(scaling::Surveyor& surveyor, bool is_patient = false) {
    Result<scaling::Survey> survey = surveyor.take();
    if (!survey) {
      const std::lock_guard lock(mutex_);
      return board_.take_failure(survey.error(), unix_ms());
    }
    AdminClient& client = surveyor.client();
    if (--looks_until_check_ < 0) check_services(client);
    if (is_patient) begin_reading(client, {});
    take_reading(client, is_patient ? kStartPatience : 0s);
    const auto name_of = [](const RunSummary& run) { return run.id.by_name(); };
    for (const RunSummary& run : left_) {
      if (std::ranges::count(survey->pool.runs, run.id.by_name(), name_of) == 0)
        survey->pool.runs.push_back(run);
    }
    std::unique_lock lock(mutex_);
    board_.take(std::move(*survey), unix_ms());
    std::vector<RunId> live;
    std::vector<RunId> stored;
    for (const RunId& run : board_.runs_to_check()) (is_stored(run) ? stored : live).push_back(run);
    lock.unlock();
    const bool has_begun = begin_reading(client, std::move(stored));
    std::vector<Result<RunStatus>> statuses = client.run_statuses(live);
    lock.lock();
    for (size_t i = 0; i < live.size(); ++i) board_.take(live[i], std::move(statuses[i]));
    lock.unlock();
    if (has_begun) take_reading(client, is_patient ? kStartPatience : kStorePatience);
    refreshed_.notify_one();
  }

  void keep_counting(const std::stop_token& stop, const std::string& store) {
    std::unique_lock lock(mutex_);
    for (std::optional<Instant> seen; !stop.stop_requested();) {
      if (!refreshed_.wait(lock, stop, [&] { return board_.survey().when != seen; })) return;
      seen = board_.survey().when;
      const std::vector<RunBoard> runs = board_.runs_to_count();
      if (runs.empty()) continue;
      lock.unlock();
      const Result<Reader> reader = Reader::open(store, /*throttling_limit=*/{});
      for (const RunBoard& run : runs) count(run, reader, stop);
      lock.lock();
    }
  }

  // Only the store knows which steps have been deleted.
  void keep_listing(const std::stop_token& stop, const std::string& store, Duration least_rest) {
    std::condition_variable_any stopped;
    for (std::unique_lock lock(mutex_); !stop.stop_requested();) {
      std::vector<RunId> runs;
      for (const auto& [id, run] : board_.runs()) runs.push_back(id);
      lock.unlock();
      const Instant began = Instant::clock::now();
      const Result<Reader> reader = Reader::open(store, /*throttling_limit=*/{});
      for (size_t i = 0; reader && i < runs.size() && !stop.stop_requested(); ++i) {
        const Result<StoredSteps> steps = list_stored(*reader, runs[i]);
        const std::lock_guard taking(mutex_);
        if (steps) board_.take(runs[i], *steps);
      }
      lock.lock();
      stopped.wait_for(lock, stop, std::max(least_rest, kRestAfterASurvey * (Instant::clock::now() - began)),
                       [] { return false; });
    }
  }

  std::string show(const std::function<std::string(const Board&)>& view) {
    const std::lock_guard lock(mutex_);
    return view(board_);
  }

 private:
  [[nodiscard]] bool is_stored(const RunId& id) const {
    const auto run = board_.runs().find(id);
    return run != board_.runs().end() && run->second.summary.ledger.empty();
  }

  void check_services(AdminClient& client) {
    Result<ServiceHealth> services = client.check_services();
    const bool well = services && services->etcd_error.empty() && services->store_error.empty() &&
                      services->etcd_members_error.empty();
    looks_until_check_ = well ? kLooksBetweenChecks : 0;
    const std::lock_guard lock(mutex_);
    board_.take(std::move(services));
  }

  // False if the last one is still under way, or there is nothing to read.
  bool begin_reading(const AdminClient& client, std::vector<RunId> runs) {
    const bool lists = looks_until_listing_-- <= 0;
    if (reading_.valid() || (!lists && runs.empty())) return false;
    reading_ = std::async(std::launch::async, read_store, client.copy(), lists, std::move(runs));
    return true;
  }

  void take_reading(AdminClient& client, Duration patience) {
    if (!reading_.valid() || reading_.wait_for(patience) != std::future_status::ready) return;
    StoreReading reading = reading_.get();
    // An outage must be known as one before any run is blamed for it.
    const auto has_failed = [](const auto& status) {
      return !status && status.error().code >= Code::kUnavailable;
    };
    if (std::ranges::any_of(reading.statuses, has_failed) && !is_store_failing(board_.services()))
      check_services(client);
    const std::lock_guard lock(mutex_);
    if (reading.listing) board_.take(*reading.listing);
    if (reading.listing && *reading.listing) {
      left_ = std::move(reading.left);
      looks_until_listing_ = kLooksBetweenListings;
    }
    for (size_t i = 0; i < reading.runs.size(); ++i) {
      if (is_stored(reading.runs[i])) board_.take(reading.runs[i], std::move(reading.statuses[i]));
    }
  }

  void count(const RunBoard& run, const Result<Reader>& reader, const std::stop_token& stop) {
    Volume volume = *run.volume;
    while (volume.next_step < run.status->published && !stop.stop_requested()) {
      const Result<Volume> more = reader.and_then(
          [&](const Reader& open) { return count_next_step(volume, open.store(), run.status->declaration); });
      volume = more.value_or(volume);
      volume.held_up = !more;
      const std::lock_guard lock(mutex_);
      board_.take(run, volume);
      if (!more) return;
    }
  }

  int looks_until_check_ = 0;
  int looks_until_listing_ = 0;
  std::vector<RunSummary> left_;
  std::future<StoreReading> reading_;
  std::mutex mutex_;
  std::condition_variable_any refreshed_;
  Board board_;
};

}  // namespace

Result<> serve(const Options& options, const std::function<void(const std::string&)>& on_serving,
               const scaling::StopsWithin& stops_within) {
  if (!(options.interval_seconds > 0)) return fail(Code::kInvalid, "--interval must be a number above 0");
  const Result<PoolFile> pool = read_operator_file(options.pool_file);
  if (!pool) return fail(pool.error());
  const Result<Key> key = dashboard_key(options.key_file, pool->credentials.key);
  if (!key) return fail(key.error());
  Result<scaling::Surveyor> surveyor = scaling::Surveyor::open(options.pool_file);
  if (!surveyor) return fail(surveyor.error());
  const Duration rest = kLooksBetweenMeasurements * from_seconds(options.interval_seconds);
  UsageWatch usage(pool->store, rest);
  Watcher watcher;
  watcher.refresh(*surveyor, true);

  const bool is_v6 = options.host.find(':') != std::string::npos;
  const std::string host = is_v6 ? '[' + options.host + ']' : options.host;
  std::vector<std::string> hosts = options.allowed_hosts;
  hosts.push_back(host);
  // The store is opened for each request, so the page also starts while the store is away.
  Server server(
      Guard(*key, hosts),
      {[&] { return watcher.show(pool_json); },
       [&] { return watcher.show([&](const Board& board) { return metrics_text(board, usage.latest()); }); },
       [&] { return usage_json(usage.latest()); },
       [&] { return Reader::open(pool->store, /*throttling_limit=*/{}); }});
  const Result<int> port = server.start(options.host, options.port);
  if (!port) return fail(port.error());
  const std::jthread counter([&](const std::stop_token& stop) { watcher.keep_counting(stop, pool->store); });
  const std::jthread lister(
      [&](const std::stop_token& stop) { watcher.keep_listing(stop, pool->store, rest); });
  on_serving(fmt::format("http://{}:{}/#key={}", host, *port, key_to_hex(*key)));
  while (!stops_within(from_seconds(options.interval_seconds))) watcher.refresh(*surveyor);
  return {};
}

}  // namespace tp::dashboard
