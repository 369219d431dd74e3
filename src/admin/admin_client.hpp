// An operator's questions and orders to a running pool.
#pragma once

#include "admin/health.hpp"
#include "async/task.hpp"
#include "net/event_loop.hpp"
#include "pool/pool_file.hpp"
#include "protocol/admin.hpp"

namespace tp {

// Every call blocks, for a bounded time. A helper that is dead, or silent for a moment, is passed over for
// another. Keep one client for repeated calls: it learns who is in the pool, and who answers. Not
// thread-safe.
class AdminClient {
 public:
  explicit AdminClient(const PoolFile& pool);
  void set_seeds(std::vector<Address> seeds) { seeds_ = std::move(seeds); }

  // From a helper that etcd vouches for. If none is found, it is the newest of those that have a `doubt`.
  Result<PoolStatus> pool_status();
  // Adds to a status's runs those that have left etcd with unpublished blocks. With a `name`, it makes them
  // all the runs of that simulation instead. Returns the counts of those that it leaves out.
  Result<LeftRuns> add_left_runs(std::vector<RunSummary>& runs, const std::string& name);
  // One answer for each run, in order. They are asked side by side.
  std::vector<Result<RunStatus>> run_statuses(const std::vector<RunId>& runs);
  // One answer from each of these helpers, in order. A silent one costs `patience`, and gives kTimeout.
  std::vector<Result<HelperReport>> helper_reports(const std::vector<Address>& helpers,
                                                   Duration patience = 1s);
  // The same of a pool's helpers. Those known to be silent are not asked, and others cost half a second at
  // most.
  HelperReports reports_of(const PoolStatus& pool);
  Result<ServiceHealth> check_services();

  // `on_progress` is called whenever a helper says that it is still at work.
  Result<> close_run(const RunId& run, const std::function<void()>& on_progress = {});
  Result<> forget_helper(const HelperId& helper);

 private:
  struct Pace {
    Duration hedge;     // Silence after which another helper is asked too.
    Duration patience;  // Silence after which the request fails.
    std::function<void()> on_progress;
  };

  template <class Request>
  Task<Result<typename Request::Reply>> ask_any(Request request, Pace pace);
  template <class Request>
  std::vector<Result<typename Request::Reply>> ask_all(const std::vector<Request>& requests, Pace pace);
  // Asks these helpers side by side, until all have answered or one answer `suffices`.
  template <class Request>
  std::vector<Result<typename Request::Reply>> ask_each(
      const std::vector<Address>& helpers, Duration patience,
      const std::function<bool(const typename Request::Reply&)>& suffices = {});
  PoolStatus second_opinion(PoolStatus doubtful);
  void run(const std::function<void(Scope&)>& spawn_tasks);
  LinkId link_to(const Address& address);
  void learn(const PoolStatus& status, const Address& from);

  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<Network> network_;
  Rpc rpc_;
  std::vector<Address> seeds_;
  std::vector<Address> candidates_;  // The last to answer comes first.
  std::map<Address, LinkId> links_;
};

}  // namespace tp
