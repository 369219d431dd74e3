// Who a helper is, and its ways to the world: the loop, other helpers, etcd and the store. Parts do not talk
// to each other through it. What one needs of another is given to its constructor, in core/helper.cpp.
#pragma once

#include "common/async/peers.hpp"
#include "common/async/task.hpp"
#include "common/format/ledger_snapshot.hpp"
#include "common/store/store.hpp"
#include "helper/node/directory.hpp"

namespace tp {

// An answer to one of several calls that share an inbox.
template <class T>
struct Answer {
  size_t from = 0;
  Result<T> result;
};

class Node {
 public:
  Node(Identity identity, Loop& loop, Network& network, Kv& kv, Workers& workers, Store& store,
       PoolName pool = {})
      : self(std::move(identity)),
        pool(std::move(pool)),
        loop(loop),
        rpc(loop, network),
        peers(rpc),
        kv_(kv),
        workers_(workers),
        store_(store) {}

  // Runs `work(store, args...)` on a worker thread, with copies of the arguments.
  template <class Work, class... Args>
  auto in_store(Lane lane, Work work, Args... args) {
    const Inbox<std::invoke_result_t<Work, Store&, const Args&...>> result(loop);
    in_store(result, lane, std::move(work), std::move(args)...);
    return result;
  }
  template <class T, class Work, class... Args>
  void in_store(const Inbox<T>& results, Lane lane, Work work, Args... args) {
    offload(
        workers_, lane,
        [&store = store_, work = std::move(work), ... args = std::move(args)] {
          return std::invoke(work, store, args...);
        },
        results);
  }

  Inbox<Result<KvOutcome>> transact(KvTransaction transaction) {
    const Inbox<Result<KvOutcome>> outcome(loop);
    const bool watched = std::ranges::any_of(
        transaction.puts, [](const auto& put) { return put.first.starts_with(keys::kWatched); });
    kv_.transact(std::move(transaction), [this, watched, outcome](Result<KvOutcome> result) {
      if (watched && result && result->won && on_written_) on_written_(result->revision);
      outcome.push(std::move(result));
    });
    return outcome;
  }
  // `listener` hears of each of those that writes a watched key.
  void on_written(std::function<void(Revision)> listener) { on_written_ = std::move(listener); }

  // Calls a helper on its control link, and tags the answer with `from`.
  template <class Request>
  void ask(const Address& address, const Request& request, Duration patience,
           const Inbox<Answer<typename Request::Reply>>& answers, size_t from = 0,
           std::function<void(uint64_t)> on_progress = {}) {
    const LinkId link = peers.link(address);
    rpc.call(link, request, {.patience = patience, .on_progress = std::move(on_progress)},
             [this, link, patience, answers, from](Result<typename Request::Reply> result) {
               if (!result && result.error().code == Code::kTimeout) peers.reset_if_dead(link, patience);
               answers.push({from, std::move(result)});
             });
  }

  // Gives each message of one type to a method of one of the helper's parts.
  template <class Part, class Message, class... Rest>
  void serve(Part* part, void (Part::*method)(const Message&, const Caller&, Rest...),
             Access access = Access::kPoolKey) {
    rpc.serve<Message>(access, std::bind_front(method, part));
  }

  // Counts an event, for metrics and for tests that a rare path was reached. `event` is a literal.
  void count(std::string_view event, uint64_t amount = 1) { counters_[event] += amount; }
  [[nodiscard]] const std::map<std::string_view, uint64_t>& counters() const { return counters_; }
  [[nodiscard]] uint64_t counted(std::string_view event) const {
    return counters_.contains(event) ? counters_.at(event) : 0;
  }

  // From then until it exits, the helper takes no new work and passes on what it has.
  void begin_draining() { draining_ = true; }
  [[nodiscard]] bool draining() const { return draining_; }

  [[nodiscard]] bool is_oldest() const {
    return !directory.by_age().empty() &&
           directory.by_age().front()->identity.incarnation == self.incarnation;
  }

  const Identity self;
  const PoolName pool;
  Loop& loop;
  Rpc rpc;
  Peers peers;
  Directory directory;
  // The time of day by which it dates the steps that it publishes.
  std::function<int64_t()> date_unix_ms = [this] { return loop.unix_ms(); };

 private:
  Kv& kv_;
  Workers& workers_;
  Store& store_;
  bool draining_ = false;
  std::map<std::string_view, uint64_t> counters_;
  std::function<void(Revision)> on_written_;
};

}  // namespace tp
