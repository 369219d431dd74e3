#include "admin/admin_client.hpp"

#include <algorithm>

namespace tp {
namespace {

constexpr size_t kRequestsAtOnce = 64;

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
      seeds_(pool.seeds),
      candidates_(pool.seeds) {}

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

template <class Request>
Task<Result<typename Request::Reply>> AdminClient::ask_any(Request request, Pace pace) {
  using Reply = Result<typename Request::Reply>;
  struct Event {
    Address from;
    std::optional<Reply> reply;  // Empty for a report of progress.
  };
  const Inbox<Event> events(*loop_);
  const auto ask = [&](const Address& to) {
    CallOptions options{.patience = pace.patience};
    options.on_progress = [events, to](uint64_t) { events.push({to, std::nullopt}); };
    rpc_.call(link_to(to), request, std::move(options), [events, to](Reply reply) {
      events.push({to, std::move(reply)});
    });
  };

  const std::vector<Address> order = candidates_;
  Error why{Code::kTimeout, fmt::format("no helper answered within {} ms", to_ms(pace.patience))};
  const Instant last_chance = loop_->now() + pace.patience;
  Instant deadline = last_chance;
  Instant ask_next = loop_->now();
  for (size_t asked = 0, failed = 0; failed < order.size() && loop_->now() < deadline;) {
    if (asked < order.size() && loop_->now() >= ask_next) {
      ask(order[asked++]);
      ask_next = loop_->now() + pace.hedge;
    }
    const Instant wake = asked < order.size() ? std::min(ask_next, deadline) : deadline;
    std::optional<Event> event = co_await events.until(wake);
    if (!event) continue;
    if (!event->reply) {
      deadline = loop_->now() + pace.patience;
      ask_next = loop_->now() + pace.hedge;
      if (pace.on_progress) pace.on_progress();
    } else if (*event->reply || is_final(event->reply->error())) {
      std::iter_swap(candidates_.begin(), std::ranges::find(candidates_, event->from));
      co_return std::move(*event->reply);
    } else {
      const Error& error = event->reply->error();
      // A link's own errors already name its address.
      const std::string who = error.message.starts_with(event->from) ? "" : event->from + ": ";
      if (why.code != Code::kDenied)
        why = {error.code, fmt::format("no helper gave an answer ({}{})", who, error.message)};
      if (loop_->now() > last_chance) break;  // Or each helper in turn could work, and fail, for as long.
      ++failed;
      ask_next = loop_->now();
    }
  }
  co_return fail(why);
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
    const std::function<bool(const typename Request::Reply&)>& suffices) {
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
      rpc_.call(link_to(helpers[i]), Request{}, {.patience = patience}, [answers, i](Reply reply) {
        answers.push({i, std::move(reply)});
      });
    }
    scope.spawn(gather());
  });
  return replies;
}

void AdminClient::learn(const PoolStatus& status, const Address& from) {
  candidates_ = {from};
  std::set<Address> known{candidates_.front()};
  const auto add = [&](const Address& address) {
    if (known.insert(address).second) candidates_.push_back(address);
  };
  for (const HelperStatus& helper : status.helpers) {
    if (helper.state == HelperState::kActive) add(helper.address);
  }
  std::ranges::for_each(seeds_, add);
}

// The seeds may be newer than any helper that the doubtful one knows. Its own are sampled from all over its
// list, since a whole rack may have lost etcd.
PoolStatus AdminClient::second_opinion(PoolStatus doubtful) {
  std::set<Address> chosen(seeds_.begin(), seeds_.end());
  for (size_t i = 1; i < candidates_.size(); i += 1 + candidates_.size() / kRequestsAtOnce)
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
  Result<PoolStatus> status = std::move(ask_all<GetPoolStatus>({GetPoolStatus{}}, {200ms, 3s}).front());
  if (!status) return status;
  learn(*status, Address(candidates_.front()));
  return status->doubt.empty() ? std::move(*status) : second_opinion(std::move(*status));
}

Result<LeftRuns> AdminClient::add_left_runs(std::vector<RunSummary>& runs, const std::string& name) {
  std::erase_if(runs, [&](const RunSummary& run) { return !name.empty() && run.id.name != name; });
  Result<LeftRuns> left = std::move(ask_all<ListLeftRuns>({ListLeftRuns{name}}, {500ms, 2s}).front());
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
    if (answers[i]) reports[asked[i]] = std::move(*answers[i]);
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

}  // namespace tp
