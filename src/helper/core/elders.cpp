#include "helper/core/elders.hpp"

#include "helper/relay/rules.hpp"

namespace tp {
namespace {

constexpr Duration kLongestForwardingNote = 1s;  // Of a drainer.
constexpr Duration kForwardingNotePause = 250ms;

}  // namespace

std::vector<Identity> choose_elders(const Directory& directory) {
  return choose_relays(directory, domains_to_bear(directory.failures() + 1));
}

Elders::Elders(Node& node) : node_(node), changed_(node.loop) {
  node_.directory.observe([this] {
    if ((has_news_ || relied_on_) && node_.directory.helpers_changed()) changed_.ring();
  });
  node_.rpc.serve<Inherit>(Access::kPoolKey, [this](const Inherit& request, const Caller& caller) {
    scope_.spawn(inherit(request.from, caller));
  });
  scope_.spawn(watch());
}

std::set<Incarnation> Elders::elders() const {
  std::set<Incarnation> all;
  for (const Identity& elder : choose_elders(node_.directory)) all.insert(elder.incarnation);
  return all;
}

// The ring mixes the domains, and is blind to age.
std::vector<Address> Elders::hearers(bool with_witnesses) const {
  std::vector<Address> all;
  for (const Identity& elder : choose_elders(node_.directory)) all.push_back(elder.address);
  const std::vector<const HelperEntry*>& ring = node_.directory.ring();
  const size_t wanted = all.size() * (with_witnesses ? 2 : 1);
  const size_t start = node_.loop.random() >> 1U;
  for (size_t i = 0; i < ring.size() && all.size() < wanted; ++i) {
    const Address& other = ring[(start + i) % ring.size()]->identity.address;
    if (std::ranges::count(all, other) == 0) all.push_back(other);
  }
  return all;
}

void Elders::witness(const std::set<Incarnation>& told) {
  if (!relied_on_) relied_on_ = told;
  std::erase_if(*relied_on_, [&](Incarnation elder) { return !told.contains(elder); });
  changed_.ring();
}

// Whoever tells an elder tells them all. But one who takes this helper for an elder in error may know none.
void Elders::note_news() {
  if (!is_elder()) {
    informed_.clear();
    changed_.ring();
  } else if (!has_news_) {
    informed_.merge(elders());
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

void Elders::drain() { drainer_leaves_at_ = node_.loop.now() + kLongestForwardingNote; }

bool Elders::is_free() const { return node_.loop.now() >= drainer_leaves_at_ || heirs().empty(); }

Task<> Elders::watch() {
  for (;;) {
    co_await changed_;
    const std::set<Incarnation> present = elders();
    const auto is_no_elder = [&](Incarnation helper) { return !present.contains(helper); };
    if (relied_on_) std::erase_if(*relied_on_, is_no_elder);
    if (relied_on_ && relied_on_->empty()) {
      relied_on_ = present;
      informed_.clear();
      has_news_ = true;
    }
    const std::vector<Identity> lacking = heirs();
    for (const Identity& heir : lacking) {
      if (asked_.insert(heir.incarnation).second) scope_.spawn(hand_on_news(heir));
    }
    // One that ceases to be an elder misses news, and may become one again.
    std::erase_if(informed_, is_no_elder);
    if (lacking.empty() && !present.empty() && !is_elder()) has_news_ = false;
  }
}

Task<> Elders::hand_on_news(Identity heir) {
  const Inbox<Answer<NoReply>> answers(node_.loop);
  node_.ask(heir.address, Inherit{node_.self.address}, kFetchPatience, answers);
  const Answer<NoReply> answer = co_await answers;
  if (answer.result) informed_.insert(heir.incarnation);
  co_await sleep(node_.loop,
                 kForwardingNotePause);  // Two whose views differ may each take the other for an heir.
  asked_.erase(heir.incarnation);
  changed_.ring();
}

Task<> Elders::inherit(Address from, Caller caller) {
  const Inbox<bool> outcomes(node_.loop);
  for (const auto& fetch : kinds_) fetch(from, outcomes);
  bool has_all = true;
  for (size_t awaited = kinds_.size(); awaited > 0 && has_all; --awaited) has_all = co_await outcomes;
  if (node_.draining()) co_return caller.refuse({Code::kUnavailable, "the helper is draining"});
  if (!has_all) co_return caller.refuse({Code::kUnavailable, "it could not fetch the news"});
  node_.count("news_inherited");
  note_news();
  caller.reply(NoReply());
}

}  // namespace tp
