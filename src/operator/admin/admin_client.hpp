// An operator's questions and orders to a running pool.
#pragma once

#include "common/async/task.hpp"
#include "common/net/event_loop.hpp"
#include "common/pool/pool_file.hpp"
#include "common/protocol/access.hpp"
#include "common/protocol/admin.hpp"
#include "operator/admin/health.hpp"

namespace tp {

// Every call blocks, for a bounded time. A helper that is dead, or silent for a moment, is passed over for
// another. Keep one client for repeated calls: it learns who is in the pool, and who answers. Not
// thread-safe.
class AdminClient {
 public:
  explicit AdminClient(const PoolFile& pool);
  // For another thread. It starts with what this one has learnt.
  [[nodiscard]] std::unique_ptr<AdminClient> copy() const;
  [[nodiscard]] const PoolFile& pool() const { return pool_; }
  void set_seeds(std::vector<Address> seeds);

  // From a helper that etcd vouches for. If none is found, it is the newest of those that have a `doubt`.
  // If no helper that it knows answers, an operator's client looks for others in etcd.
  Result<PoolStatus> pool_status();
  // True if the last of those calls did so. No seed answered then.
  [[nodiscard]] bool needed_etcd() const { return needed_etcd_; }
  // Adds to a status's runs those that have left etcd with unpublished blocks. With a `name`, it makes them
  // all the runs of that simulation instead. With a `run`, it adds all that have that name. Returns the
  // counts of those that it leaves out.
  Result<LeftRuns> add_left_runs(std::vector<RunSummary>& runs, const std::string& name,
                                 const std::string& run = "");
  // One answer for each run, in order. They are asked side by side.
  std::vector<Result<RunStatus>> run_statuses(const std::vector<RunId>& runs);
  // One answer from each of these helpers, in order. A silent one costs `patience`, and gives kTimeout.
  std::vector<Result<HelperReport>> helper_reports(const std::vector<Address>& helpers,
                                                   Duration patience = 1s);
  // The same of a pool's helpers. Those known to be silent are not asked, and others cost half a second at
  // most.
  HelperReports reports_of(const PoolStatus& pool);
  Result<ServiceHealth> check_services();
  // The Unix ms on the machine of each seed that answers, by its host.
  std::map<std::string, int64_t> read_clocks();

  // `on_progress` is called whenever a helper says that it is still at work.
  Result<> close_run(const RunId& run, const std::function<void()>& on_progress = {});
  Result<> forget_helper(const HelperId& helper);
  Result<FailureSetting> set_failures(uint32_t failures);
  // Of any one helper, and of each of these.
  Result<RevokeTokens::Reply> revoke(const RevokeTokens& request);
  std::vector<Result<RevokeTokens::Reply>> revoke_on(const std::vector<Address>& helpers,
                                                     const RevokeTokens& request);
  // One answer from each of these helpers, in order.
  std::vector<Result<NoReply>> tell_of_take_over(const std::vector<Address>& helpers);
  // These four wait for as long as the helper is at work.
  Result<SeenRun> see_run(const SeeRun& request);
  Result<Printout> remove_results(const RemoveResults& request);
  Result<Printout> expire_results(const ExpireResults& request);
  Result<Printout> share_results(ShareResults request);

 private:
  struct Pace {
    Duration hedge;     // Silence after which other helpers are asked too.
    Duration patience;  // Silence after which the request fails, once all have been asked.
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
      const std::function<bool(const typename Request::Reply&)>& suffices = {}, const Request& request = {});
  PoolStatus second_opinion(PoolStatus doubtful);
  void run(const std::function<void(Scope&)>& spawn_tasks);
  LinkId link_to(const Address& address);
  void learn(const PoolStatus& status, const Address& from);
  // False if it knew them all.
  bool add_candidates(const std::vector<Address>& addresses);

  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<Network> network_;
  Rpc rpc_;
  PoolFile pool_;
  std::vector<Address> candidates_;  // The last to answer comes first.
  std::map<Address, LinkId> links_;
  bool needed_etcd_ = false;
};

}  // namespace tp
