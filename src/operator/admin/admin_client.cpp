#include "operator/admin/admin_client.hpp"

#include <algorithm>

#include "common/protocol/take_over.hpp"
#include "operator/admin/services.hpp"

namespace tp {
namespace {

constexpr size_t kRequestsAtOnce = 64;
constexpr size_t kWaveGrowth = 4;
constexpr Duration kLongestWave = 500ms;  // A helper that is at work says so several times as often.
constexpr Duration kLeastTurn = 1s;       // Of the last helpers to be asked.
constexpr Duration kUntilLinksClose = 24h;

// The most telling of a request's failures. A helper's own words say more than a link that failed.
struct Excuse {
  Error error;
  bool is_from_helper = false;

  void take(const Address& from, const Error& cause, bool from_helper) {
    const bool is_denial = cause.code == Code::kDenied;
    if (error.code == Code::kDenied || (is_from_helper && !from_helper && !is_denial)) return;
    is_from_helper = from_helper;
    // A link's own errors already name its address.
    error = {cause.code, from_helper ? fmt::format("{}: {}", from, cause.message)
                                     : fmt::format("no helper gave an answer ({})", cause.message)};
  }
};

// A refusal that every helper would repeat. kDenied is not one: another pool may now have a seed's port.
bool is_final(const Error& error) {
  return error.code == Code::kNotFound || (error.permanent() && error.code != Code::kDenied);
}

// Takes requests from a list that it shares with other tasks, until none is left.
template <class Reply, class Ask>
Task<> work_through(std::vector<Result<Reply>>& replies, size_t& next, size_t& unanswered, EventLoop& loop,
                    const Ask& ask) {
  while (next < replies.size()) {
    const size_t index = next++;
    replies[index] = co_await ask(index);
    if (--unanswered == 0) loop.post([&loop] { loop.stop(); });
  }
}

}  // namespace

AdminClient::AdminClient(const PoolFile& pool)
    : loop_(EventLoop::create()),
      network_(loop_->client_network(pool.credentials)),
      rpc_(*loop_, *network_),
      pool_(pool),
      candidates_(pool.seeds) {}

std::unique_ptr<AdminClient> AdminClient::copy() const {
  auto other = std::make_unique<AdminClient>(pool_);
  other->candidates_ = candidates_;
  return other;
}

void AdminClient::set_seeds(std::vector<Address> seeds) {
  pool_.seeds = std::move(seeds);
  add_candidates(pool_.seeds);
}

bool AdminClient::add_candidates(const std::vector<Address>& addresses) {
  std::set<Address> known(candidates_.begin(), candidates_.end());
  const size_t before = candidates_.size();
  for (const Address& address : addresses) {
    if (known.insert(address).second) candidates_.push_back(address);
  }
  return candidates_.size() > before;
}

LinkId AdminClient::link_to(const Address& address) {
  LinkId& link = links_[address];
  if (!rpc_.is_open(link)) link = rpc_.open(address);
  return link;
}

// Links do not outlast a call: nothing would notice their loss while the loop stands still.
void AdminClient::run(const std::function<void(Scope&)>& spawn_tasks) {
  Scope scope;
  spawn_tasks(scope);
  loop_->run();
  for (const auto& [address, link] : std::exchange(links_, {})) rpc_.close(link);
}

// Each silence makes it ask kWaveGrowth times as many, so it gives up only when every helper has had its
// turn.
template <class Request>
Task<Result<typename Request::Reply>> AdminClient::ask_any(Request request, Pace pace) {
  using Reply = Result<typename Request::Reply>;
  struct Event {
    Address from;
    std::optional<Reply> reply;  // Empty for a report of progress.
    bool is_from_helper = true;  // And not from its link.
  };
  const Inbox<Event> events(*loop_);
  const std::vector<Address> order = candidates_;
  size_t asked = 0;
  const auto ask = [&](size_t count) {
    for (const size_t end = std::min(asked + count, order.size()); asked < end; ++asked) {
      const Address& to = order[asked];
      const LinkId link = link_to(to);
      CallOptions options{.patience = kUntilLinksClose};
      options.on_progress = [events, to](uint64_t) { events.push({to, std::nullopt}); };
      rpc_.call(link, request, std::move(options), [this, events, to, link](Reply reply) {
        events.push({to, std::move(reply), rpc_.is_open(link)});
      });
    }
  };

  Excuse excuse{{Code::kTimeout, fmt::format("no helper answered; {} were asked", order.size())}};
  const Instant last_chance = loop_->now() + pace.patience;
  Instant deadline = last_chance;
  Instant ask_next = loop_->now() + pace.hedge;
  size_t wave = 1;
  ask(wave);
  for (size_t failed = 0; failed < order.size() && (asked < order.size() || loop_->now() < deadline);) {
    std::optional<Event> event = co_await events.until(asked < order.size() ? ask_next : deadline);
    const Instant now = loop_->now();
    if (!event) {
      if (asked == order.size()) break;
      ask(wave *= kWaveGrowth);
      ask_next = now + std::min(pace.hedge, kLongestWave);
      deadline = std::max(deadline, now + kLeastTurn);
    } else if (!event->reply) {
      wave = 1;
      deadline = now + pace.patience;
      ask_next = now + pace.hedge;
      if (pace.on_progress) pace.on_progress();
    } else if (*event->reply || is_final(event->reply->error())) {
      std::iter_swap(candidates_.begin(), std::ranges::find(candidates_, event->from));
      co_return std::move(*event->reply);
    } else {
      excuse.take(event->from, event->reply->error(), event->is_from_helper);
      // Or each helper in turn could work, and fail, for as long.
      if (event->is_from_helper && now > last_chance) break;
      ++failed;
      ask(1);
      if (!event->is_from_helper) continue;
      // With such an answer in hand, silent helpers get only their turn. One that is at work soon says so.
      ask_next = now + std::min(pace.hedge, kLongestWave);
      deadline = now + kLeastTurn;
    }
  }
  co_return fail(excuse.error);
}

template <class Request>
std::vector<Result<typename Request::Reply>> AdminClient::ask_all(const std::vector<Request>& requests,
                                                                  Pace pace) {
  std::vector<Result<typename Request::Reply>> replies(requests.size());
  if (requests.empty()) return replies;
  size_t next = 0;
  size_t unanswered = requests.size();
  const auto ask = [&](size_t index) { return ask_any(requests[index], pace); };
  run([&](Scope& scope) {
    for (size_t i = 0; i < kRequestsAtOnce; ++i)
      scope.spawn(work_through(replies, next, unanswered, *loop_, ask));
  });
  return replies;
}

template <class Request>
std::vector<Result<typename Request::Reply>> AdminClient::ask_each(
    const std::vector<Address>& helpers, Duration patience,
    const std::function<bool(const typename Request::Reply&)>& suffices, const Request& request) {
  using Reply = Result<typename Request::Reply>;
  std::vector<Reply> replies(helpers.size(), fail(Code::kTimeout, "no answer yet"));
  const Inbox<std::pair<size_t, Reply>> answers(*loop_);
  const auto gather = [&]() -> Task<> {
    for (size_t awaited = helpers.size(); awaited > 0; --awaited) {
      std::pair<size_t, Reply> answer = co_await answers;
      const Reply& reply = replies[answer.first] = std::move(answer.second);
      if (reply && suffices && suffices(*reply)) break;
    }
    loop_->post([this] { loop_->stop(); });
  };
  run([&](Scope& scope) {
    for (size_t i = 0; i < helpers.size(); ++i) {
      rpc_.call(link_to(helpers[i]), request, {.patience = patience}, [answers, i](Reply reply) {
        answers.push({i, std::move(reply)});
      });
    }
    scope.spawn(gather());
  });
  return replies;
}

void AdminClient::learn(const PoolStatus& status, const Address& from) {
  std::vector<Address> active;
  for (const HelperStatus& helper : status.helpers) {
    if (helper.state == HelperState::kActive) active.push_back(helper.address);
  }
  candidates_ = {from};
  add_candidates(active);
  add_candidates(pool_.seeds);
}

// The seeds may be newer than any helper that the doubtful one knows. Its own are sampled from all over its
// list, since a whole rack may have lost etcd.
PoolStatus AdminClient::second_opinion(PoolStatus doubtful) {
  std::set<Address> chosen(pool_.seeds.begin(), pool_.seeds.end());
  const size_t stride = 1 + candidates_.size() / kRequestsAtOnce;
  for (size_t i = loop_->random() % stride; i < candidates_.size(); i += stride)
    chosen.insert(candidates_[i]);
  chosen.erase(candidates_.front());
  const std::vector<Address> others(chosen.begin(), chosen.end());
  std::vector<Result<PoolStatus>> opinions =
      ask_each<GetPoolStatus>(others, 500ms, [](const PoolStatus& status) { return status.doubt.empty(); });
  const auto worth = [](const PoolStatus& status) { return std::pair(status.doubt.empty(), status.view); };
  PoolStatus best = std::move(doubtful);
  for (size_t i = 0; i < others.size(); ++i) {
    if (!opinions[i] || worth(*opinions[i]) <= worth(best)) continue;
    best = std::move(*opinions[i]);
    learn(best, others[i]);
  }
  return best;
}

Result<PoolStatus> AdminClient::pool_status() {
  const auto ask = [this] {
    return std::move(ask_all<GetPoolStatus>({GetPoolStatus{}}, {200ms, 3s}).front());
  };
  Result<PoolStatus> status = ask();
  needed_etcd_ = !status && status.error().code != Code::kDenied && add_candidates(helpers_in_etcd(pool_));
  if (needed_etcd_) status = ask();
  if (!status) return status;
  learn(*status, Address(candidates_.front()));
  return status->doubt.empty() ? std::move(*status) : second_opinion(std::move(*status));
}

Result<LeftRuns> AdminClient::add_left_runs(std::vector<RunSummary>& runs, const std::string& name,
                                            const std::string& run) {
  std::erase_if(runs, [&](const RunSummary& each) { return !name.empty() && each.id.name != name; });
  Result<LeftRuns> left =
      std::move(ask_all<ListLeftRuns>({ListLeftRuns{name, run}}, {run.empty() ? 500ms : 3000ms, 2s}).front());
  if (!left) return fail(left.error());
  std::ranges::move(left->runs, std::back_inserter(runs));
  std::ranges::stable_sort(runs, {}, &RunSummary::id);
  runs.erase(std::ranges::unique(runs, {}, &RunSummary::id).begin(), runs.end());
  left->runs.clear();
  return left;
}

std::vector<Result<RunStatus>> AdminClient::run_statuses(const std::vector<RunId>& runs) {
  std::vector<GetRunStatus> requests;
  requests.reserve(runs.size());
  for (const RunId& run : runs) requests.push_back({run});
  return ask_all(requests, {1500ms, 5s});
}

std::vector<Result<HelperReport>> AdminClient::helper_reports(const std::vector<Address>& helpers,
                                                              Duration patience) {
  return ask_each<GetHelperReport>(helpers, patience);
}

std::map<std::string, int64_t> AdminClient::read_clocks() {
  const std::vector<Address> helpers = candidates_;
  const std::vector<Result<int64_t>> answers = ask_each<ReadClock>(helpers, 1s);
  std::map<std::string, int64_t> clocks;
  for (size_t i = 0; i < helpers.size(); ++i) {
    if (answers[i]) clocks.emplace(host_of(helpers[i]), *answers[i]);
  }
  return clocks;
}

HelperReports AdminClient::reports_of(const PoolStatus& pool) {
  std::vector<size_t> asked;
  std::vector<Address> addresses;
  for (size_t i = 0; i < pool.helpers.size(); ++i) {
    if (pool.helpers[i].state > HelperState::kDraining) continue;
    asked.push_back(i);
    addresses.push_back(pool.helpers[i].address);
  }
  std::vector<Result<HelperReport>> answers = helper_reports(addresses, 500ms);
  HelperReports reports(pool.helpers.size());
  for (size_t i = 0; i < asked.size(); ++i) {
    // Another helper may have taken the address of one that has died.
    if (answers[i] && answers[i]->id == pool.helpers[asked[i]].id) reports[asked[i]] = std::move(*answers[i]);
  }
  return reports;
}

Result<ServiceHealth> AdminClient::check_services() {
  return std::move(ask_all<CheckServices>({CheckServices{}}, {500ms, 3s}).front());
}

Result<> AdminClient::close_run(const RunId& run, const std::function<void()>& on_progress) {
  return ask_all<CloseRun>({CloseRun{run}}, {3s, 20s, on_progress}).front().map([](NoReply) {});
}

Result<> AdminClient::forget_helper(const HelperId& helper) {
  return ask_all<ForgetHelper>({ForgetHelper{helper}}, {1s, 8s}).front().map([](NoReply) {});
}

Result<FailureSetting> AdminClient::set_failures(uint32_t failures) {
  return ask_all<SetFailures>({SetFailures{failures}}, {1s, 8s}).front();
}

Result<RevokeTokens::Reply> AdminClient::revoke(const RevokeTokens& request) {
  return ask_all<RevokeTokens>({request}, {500ms, 3s}).front();
}

std::vector<Result<RevokeTokens::Reply>> AdminClient::revoke_on(const std::vector<Address>& helpers,
                                                                const RevokeTokens& request) {
  return ask_each<RevokeTokens>(helpers, 3s, {}, request);
}

std::vector<Result<NoReply>> AdminClient::tell_of_take_over(const std::vector<Address>& helpers) {
  return ask_each<StoreTakenOver>(helpers, 10s);
}

Result<SeenRun> AdminClient::see_run(const SeeRun& request) {
  return ask_all<SeeRun>({request}, {3s, 20s}).front();
}

Result<Printout> AdminClient::remove_results(const RemoveResults& request) {
  return ask_all<RemoveResults>({request}, {3s, 20s}).front();
}

Result<Printout> AdminClient::expire_results(const ExpireResults& request) {
  return ask_all<ExpireResults>({request}, {3s, 20s}).front();
}

Result<Printout> AdminClient::share_results(ShareResults request) {
  request.ticket = loop_->random();
  return ask_all<ShareResults>({request}, {3s, 20s}).front();
}

}  // namespace tp
