#include "dashboard/dashboard.hpp"

#include <condition_variable>
#include <mutex>
#include <thread>

#include "admin/services.hpp"
#include "dashboard/server.hpp"
#include "dashboard/views.hpp"

namespace tp::dashboard {
namespace {

constexpr int kLooksBetweenChecks = 2;  // Each writes to etcd and the store.
constexpr int kLooksBetweenListings = 30;

int64_t unix_ms() { return to_ms(std::chrono::system_clock::now().time_since_epoch()); }

// One thread refreshes the board, and another reads manifests, so that a slow store delays only the volumes.
// Neither holds the lock while it waits.
class Watcher {
 public:
  void refresh(scaling::Surveyor& surveyor) {
    Result<scaling::Survey> survey = surveyor.take();
    std::optional<Result<ServiceHealth>> services;
    if (survey && looks_until_check_-- == 0) {
      services = surveyor.client().check_services();
      const bool well = *services && (*services)->etcd_error.empty() && (*services)->store_error.empty() &&
                        (*services)->etcd_members_error.empty();
      looks_until_check_ = well ? kLooksBetweenChecks : 0;
    }
    if (survey) add_left_runs(surveyor.client(), survey->pool.runs);
    std::unique_lock lock(mutex_);
    if (!survey) return board_.take_failure(survey.error(), unix_ms());
    if (services) board_.take(std::move(*services));
    board_.take(std::move(*survey), unix_ms());
    const std::vector<RunId> runs = board_.runs_to_check();
    lock.unlock();
    std::vector<Result<RunStatus>> statuses = surveyor.client().run_statuses(runs);
    lock.lock();
    for (size_t i = 0; i < runs.size(); ++i) board_.take(runs[i], std::move(statuses[i]));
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
      const Result<Reader> reader = Reader::open(store);
      for (const RunBoard& run : runs) count(run, reader, stop);
      lock.lock();
    }
  }

  std::string show(std::string (*view)(const Board&)) {
    const std::lock_guard lock(mutex_);
    return view(board_);
  }

 private:
  // Those with unpublished blocks, so that a dashboard that starts later still shows them.
  void add_left_runs(AdminClient& client, std::vector<RunSummary>& runs) {
    if (looks_until_listing_-- == 0) {
      looks_until_listing_ = kLooksBetweenListings;
      std::vector<RunSummary> left;
      const Result<LeftRuns> listing = client.add_left_runs(left, "");
      if (listing) left_ = std::move(left);
      if (!listing) looks_until_listing_ = 0;
      const std::lock_guard lock(mutex_);
      board_.take(listing);
    }
    for (const RunSummary& run : left_) {
      if (std::ranges::count(runs, run.id, &RunSummary::id) == 0) runs.push_back(run);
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
  Watcher watcher;
  watcher.refresh(*surveyor);

  const bool is_v6 = options.host.find(':') != std::string::npos;
  const std::string host = is_v6 ? '[' + options.host + ']' : options.host;
  std::vector<std::string> hosts = options.allowed_hosts;
  hosts.push_back(host);
  // The store is opened for each request, so the page also starts while the store is away.
  Server server(Guard(*key, hosts),
                {[&] { return watcher.show(pool_json); }, [&] { return watcher.show(metrics_text); },
                 [&] { return Reader::open(pool->store); }});
  const Result<int> port = server.start(options.host, options.port);
  if (!port) return fail(port.error());
  const std::jthread counter([&](const std::stop_token& stop) { watcher.keep_counting(stop, pool->store); });
  on_serving(fmt::format("http://{}:{}/#key={}", host, *port, key_to_hex(*key)));
  while (!stops_within(from_seconds(options.interval_seconds))) watcher.refresh(*surveyor);
  return {};
}

}  // namespace tp::dashboard
