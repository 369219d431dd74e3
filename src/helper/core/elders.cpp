#include "helper/core/elders.hpp"

#include "helper/relay/rules.hpp"

namespace tp {
namespace {

constexpr Duration kLongestBequest = 1s;  // Of a drainer.
constexpr Duration kBequestPause = 250ms;

}  // namespace

std::vector<Identity> choose_elders(const Directory& directory) {
  return choose_relays(directory, domains_to_bear(directory.failures() + 1));
}

Elders::Elders(Node& node) : node_(node), changed_(node.loop) {
  node_.directory.observe([this] {
    if (has_news_ && node_.directory.helpers_changed()) changed_.ring();
  });
  node_.rpc.serve<Inherit>(Access::kPoolKey, [this](const Inherit& request, const Caller& caller) {
    scope_.spawn(inherit(request.from, caller));
  });
  scope_.spawn(watch());
}

bool Elders::is_elder() const {
  return std::ranges::count(choose_elders(node_.directory), node_.self.incarnation, &Identity::incarnation) >
         0;
}

// Whoever tells an elder tells them all. But one who takes this helper for an elder in error may know none.
void Elders::note_news() {
  if (!is_elder()) {
    informed_.clear();
    changed_.ring();
  } else if (!has_news_) {
    for (const Identity& elder : choose_elders(node_.directory)) informed_.insert(elder.incarnation);
  }
  has_news_ = true;
}

std::vector<Identity> Elders::heirs() const {
  if (!has_news_) return {};
  std::vector<Identity> elders = choose_elders(node_.directory);
  std::erase_if(elders, [this](const Identity& elder) {
    return elder.incarnation == node_.self.incarnation || informed_.contains(elder.incarnation);
  });
  return elders;
}

void Elders::drain() { drainer_leaves_at_ = node_.loop.now() + kLongestBequest; }

bool Elders::is_free() const { return node_.loop.now() >= drainer_leaves_at_ || heirs().empty(); }

Task<> Elders::watch() {
  for (;;) {
    co_await changed_;
    const std::vector<Identity> lacking = heirs();
    for (const Identity& heir : lacking) {
      if (asked_.insert(heir.incarnation).second) scope_.spawn(bequeath(heir));
    }
    // One that ceases to be an elder misses news, and may become one again.
    const std::vector<Identity> elders = choose_elders(node_.directory);
    std::erase_if(informed_, [&](Incarnation helper) {
      return std::ranges::count(elders, helper, &Identity::incarnation) == 0;
    });
    if (lacking.empty() && !elders.empty() && !is_elder()) has_news_ = false;
  }
}

Task<> Elders::bequeath(Identity heir) {
  const Inbox<Answer<NoReply>> answers(node_.loop);
  node_.ask(heir.address, Inherit{node_.self.address}, kFetchPatience, answers);
  const Answer<NoReply> answer = co_await answers;
  if (answer.result) informed_.insert(heir.incarnation);
  co_await sleep(node_.loop, kBequestPause);  // Two whose views differ may each take the other for an heir.
  asked_.erase(heir.incarnation);
  changed_.ring();
}

Task<> Elders::inherit(Address from, Caller caller) {
  const Inbox<bool> outcomes(node_.loop);
  for (const auto& fetch : kinds_) fetch(from, outcomes);
  bool has_all = true;
  for (size_t awaited = kinds_.size(); awaited > 0 && has_all; --awaited) has_all = co_await outcomes;
  if (node_.draining) co_return caller.refuse({Code::kUnavailable, "the helper is draining"});
  if (!has_all) co_return caller.refuse({Code::kUnavailable, "it could not fetch the news"});
  node_.count("news_inherited");
  note_news();
  caller.reply(NoReply());
}

}  // namespace tp
