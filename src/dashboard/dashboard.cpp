#include "dashboard/dashboard.hpp"

#include <mutex>

#include "admin/services.hpp"
#include "dashboard/server.hpp"
#include "dashboard/views.hpp"

namespace tp::dashboard {
namespace {

int64_t unix_ms() { return to_ms(std::chrono::system_clock::now().time_since_epoch()); }

// One thread refreshes the board, and never holds the lock while it waits for the pool.
class Watcher {
 public:
  void refresh(scaling::Surveyor& surveyor) {
    Result<scaling::Survey> survey = surveyor.take();
    std::unique_lock lock(mutex_);
    if (!survey) return board_.take_failure(survey.error());
    board_.take(std::move(*survey), unix_ms());
    const std::vector<RunId> runs = board_.runs_to_check();
    lock.unlock();
    std::vector<Result<RunStatus>> statuses = surveyor.client().run_statuses(runs);
    lock.lock();
    for (size_t i = 0; i < runs.size(); ++i) board_.take(runs[i], std::move(statuses[i]));
  }

  std::string show(std::string (*view)(const Board&)) {
    const std::lock_guard lock(mutex_);
    return view(board_);
  }

 private:
  std::mutex mutex_;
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
  on_serving(fmt::format("http://{}:{}/#key={}", host, *port, key_to_hex(*key)));
  while (!stops_within(from_seconds(options.interval_seconds))) watcher.refresh(*surveyor);
  return {};
}

}  // namespace tp::dashboard
