#include "helper/daemon/owner_desk.hpp"

#include <spdlog/spdlog.h>

#include "common/net/handshake.hpp"
#include "common/store/marks.hpp"
#include "common/store/owners.hpp"
#include "helper/daemon/expiry_order.hpp"
#include "helper/daemon/share_order.hpp"
#include "helper/upkeep/job.hpp"
#include "results/reader/removal_order.hpp"

namespace tp {
namespace {

// A helper that is cut off hears of a revocation late, and what these orders do cannot be undone.
Result<> check_token(Store& store, const Principal& who) {
  if (who.is_pool()) return {};
  return read_marks(store, kRevokedTokens).and_then([&](const TokenIds& revoked) {
    return revoked.contains(who.token) ? net::revoked_error(who.user) : Result<>();
  });
}

}  // namespace

OwnerDesk::OwnerDesk(Node& node) : node_(node) {
  node_.rpc.serve<SeeRun>(Access::kAnyKey, [this](SeeRun request, const Caller& caller) {
    scope_.spawn(look(std::move(request), caller));
  });
  node_.rpc.serve<RemoveResults>(Access::kAnyKey, [this](const RemoveResults& order, const Caller& caller) {
    const auto work = [order, who = caller.principal()](Store& store) {
      return run_if_permitted(store, order.run, who).and_then([&](const Run& run) {
        return remove_as_ordered(Reader(borrow_store(store)), run, order);
      });
    };
    scope_.spawn(work_in_turn(work, caller));
  });
  node_.rpc.serve<ExpireResults>(Access::kAnyKey, [this](const ExpireResults& order, const Caller& caller) {
    const auto work = [order, who = caller.principal()](Store& store) {
      return expire_as_ordered(store, order, who);
    };
    scope_.spawn(work_in_turn(work, caller));
  });
  node_.rpc.serve<ShareResults>(Access::kAnyKey, [this](const ShareResults& order, const Caller& caller) {
    const auto work = [order, who = caller.principal()](Store& store) {
      return share_as_ordered(store, order, who);
    };
    scope_.spawn(work_in_turn(work, caller));
  });
  scope_.spawn(mend_when_oldest());
}

// An opening mends only its own simulation.
Task<> OwnerDesk::mend_when_oldest() {
  for (Duration pause = 1s;;) {
    co_await sleep(node_.loop, pause);
    const auto& helpers = node_.directory.by_age();
    if (helpers.empty() || helpers.front()->identity.incarnation != node_.self.incarnation) continue;
    const Result<ShutOut> mended = co_await node_.in_store(Lane::kOwners, mend_access);
    if (mended) {
      for (const std::string& why : *mended) spdlog::warn("{}", why);
      co_return;
    }
    spdlog::warn("cannot yet make sure that users' results are private: {}", mended.error().message);
    pause = std::min<Duration>(2 * pause, 60s);
  }
}

Task<> OwnerDesk::look(SeeRun request, Caller caller) {
  std::set<RunId> closed;
  if (request.is_to_remove_it()) {
    const std::string doubt = co_await view_check_.doubt();
    for (const auto& [id, run] : node_.directory.runs()) {
      if (doubt.empty() && id.name == request.name && (run->closed() || node_.directory.is_to_close(id)))
        closed.insert(id);
    }
  }
  const auto work = [request, closed, who = caller.principal()](Store& store) {
    return owner_if_permitted(store, request.name, who).and_then([&](const std::string& /*owner*/) {
      return see_run(Reader(borrow_store(store)), request,
                     [&](const RunId& run) { return closed.contains(run); });
    });
  };
  co_await work_in_turn(work, caller);
}

template <class Work>
Task<> OwnerDesk::work_in_turn(Work work, Caller caller) {
  constexpr Duration kLongestWaitForTurn = 10s;
  const std::string user = caller.principal().user;
  if (node_.draining()) co_return caller.refuse({Code::kUnavailable, "the helper is draining"});
  upkeep::Job job(node_, caller, Lane::kOwners);
  for (const Instant deadline = node_.loop.now() + kLongestWaitForTurn; !served_.insert(user).second;) {
    if (node_.loop.now() > deadline)
      co_return caller.refuse({Code::kUnavailable, "the helper is busy with other commands of this user"});
    co_await sleep(node_.loop, 20ms);
  }
  const auto in_store = [&store = job.store(), work, who = caller.principal()] {
    return check_token(store, who).and_then([&] { return work(store); });
  };
  const auto report = co_await job.run(in_store);
  served_.erase(user);
  caller.reply(report);
}

}  // namespace tp
