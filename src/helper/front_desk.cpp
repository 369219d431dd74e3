#include "helper/front_desk.hpp"

#include "async/heartbeat.hpp"
#include "protocol/send.hpp"
#include "protocol/tuning.hpp"

namespace tp {

FrontDesk::FrontDesk(Node& node, Opener& opener) : node_(node), opener_(opener) {
  node_.rpc.serve<GetView>(Access::kAnyKey, [this](GetView /*request*/, const Caller& caller) {
    if (!node_.directory.loaded())
      return caller.refuse({Code::kUnavailable, "the helper has not reached etcd yet"});
    node_.count("views_sent");
    caller.reply(node_.directory.view());
  });
  node_.rpc.serve<Open>(Access::kAnyKey, [this](Open request, const Caller& caller) {
    scope_.spawn(answer_open(std::move(request.declaration), caller));
  });
}

Task<> FrontDesk::answer_open(Declaration declaration, Caller caller) {
  Result<Declaration> normalized = normalize(std::move(declaration));
  if (!normalized) co_return caller.refuse(normalized.error());
  const Heartbeat heartbeat(node_.loop, caller, kMostLate);
  const Result<RunRef> run = co_await opener_.open(std::move(*normalized), caller.principal());
  caller.reply(run.map([this](const RunRef& entry) {
    return Opened{node_.directory.view(), entry->declaration.id.uid};
  }));
}

}  // namespace tp
