#include "helper/daemon/owner_desk.hpp"

#include "helper/daemon/expiry_order.hpp"
#include "helper/daemon/share_order.hpp"
#include "helper/upkeep/job.hpp"
#include "results/reader/removal_order.hpp"

namespace tp {
namespace {

Reader borrow_reader(Store& store) {
  return Reader(std::shared_ptr<Store>(std::shared_ptr<Store>(), &store));
}

}  // namespace

OwnerDesk::OwnerDesk(Node& node) : node_(node) {
  node_.rpc.serve<RemoveResults>(Access::kAnyKey, [this](RemoveResults order, const Caller& caller) {
    scope_.spawn(remove(std::move(order), caller));
  });
  node_.rpc.serve<ExpireResults>(Access::kAnyKey, [this](const ExpireResults& order, const Caller& caller) {
    const Work work = [order, who = caller.principal()](Store& store) {
      return expire_as_ordered(borrow_reader(store), order, who);
    };
    scope_.spawn(work_in_turn(work, caller));
  });
  node_.rpc.serve<ShareResults>(Access::kAnyKey, [this](const ShareResults& order, const Caller& caller) {
    const Work work = [order, who = caller.principal()](Store& store) {
      return share_as_ordered(store, order, who);
    };
    scope_.spawn(work_in_turn(work, caller));
  });
}

Task<> OwnerDesk::remove(RemoveResults order, Caller caller) {
  std::set<RunId> closed;
  if (order.all) {
    const std::string doubt = co_await view_check_.doubt();
    for (const auto& [id, run] : node_.directory.runs()) {
      if (doubt.empty() && id.name == order.name && (run->closed() || node_.directory.is_to_close(id)))
        closed.insert(id);
    }
  }
  const Work work = [order, closed, who = caller.principal()](Store& store) {
    const RemovalHooks hooks{[&](const RunId& run) { return closed.contains(run); },
                             [&](const Run& run) { return check_owner(order.name, run.info().owner, who); }};
    return owner_if_permitted(store, order.name, who).and_then([&](const std::string& /*owner*/) {
      return remove_as_ordered(borrow_reader(store), order, hooks);
    });
  };
  co_await work_in_turn(work, caller);
}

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
  const auto in_store = [&store = job.store(), work] { return work(store); };
  const Result<Printout> report = co_await job.run(in_store);
  served_.erase(user);
  caller.reply(report);
}

}  // namespace tp
