#include "helper/relay/relay.hpp"

namespace tp {

Relay::Relay(Node& node, const Replica& replica, std::function<Revision()> heard)
    : node_(node), replica_(replica), heard_(std::move(heard)), asked_(node.loop) {
  node_.serve(this, &Relay::on_request);
  scope_.spawn(beat());
}

void Relay::on_request(const GetChanges& request, const Caller& caller) {
  if (replica_.revision() == 0) return caller.refuse({Code::kUnavailable, "the helper is starting"});
  if (request.after != 0 && request.to != node_.self.incarnation)
    return caller.refuse({Code::kUnavailable, "the helper has restarted"});
  if (!request.wait || has_news(request)) return answer({request, caller});
  waiting_.push_back({request, caller});
  asked_.ring();
}

bool Relay::has_news(const GetChanges& request) const {
  if (request.after == 0) return replica_.contains(keys::alive(request.from));
  return request.after < replica_.revision();
}

void Relay::answer(const Asker& asker) {
  const GetChanges& request = asker.request;
  if (request.after == 0 && !has_news(request)) return asker.caller.reply(Changes{});
  const Changes changes{replica_.since(request.after), heard_()};
  if (changes.update.reset) node_.count(request.after == 0 ? "relayed_first_copy" : "relayed_whole_copy");
  node_.count("changes_relayed", changes.update.changes.size());
  asker.caller.reply(changes);
}

void Relay::pass_on() {
  std::erase_if(waiting_, [this](const Asker& asker) {
    const bool due = has_news(asker.request);
    if (due) answer(asker);
    return due;
  });
}

Task<> Relay::beat() {
  for (;;) {
    co_await asked_;
    co_await sleep(node_.loop, kRelayHeartbeat);
    for (const Asker& asker : std::exchange(waiting_, {})) answer(asker);
  }
}

}  // namespace tp
