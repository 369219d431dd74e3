#include "stage/copier.hpp"

#include "node/spread.hpp"

namespace tp {
namespace {

constexpr size_t kHere = SIZE_MAX;
constexpr Duration kShunTime = 3s;
constexpr Duration kLongestLag = 250ms;  // More than one late sync.
constexpr Duration kPatience = 3s;
constexpr size_t kMostInFlight = 4;

// Time to allow for a record's size.
Duration time_for(uint64_t bytes, double bytes_per_second) {
  return from_seconds(static_cast<double>(bytes) / bytes_per_second);
}

}  // namespace

Task<Result<>> Copier::stage(HeldRef held, const Address& avoid) {
  invariant(held->cached.has_value(), "a staging record is in memory");
  Buffers encoded = encode_record(*held->cached);
  return replicate(std::move(held), std::move(encoded), kCopies, true, avoid);
}

Task<Result<>> Copier::spread(HeldRef held, size_t copies) {
  const Result<Record> record = co_await holdings_.load(held);
  if (!record) co_return fail(record.error());
  co_return co_await replicate(held, encode_record(*record), copies, false);
}

Task<Result<>> Copier::replicate(HeldRef held, Buffers encoded, size_t copies, bool write_here,
                                 Address avoid) {
  const Answers answers(node_.loop);
  const Instant began = node_.loop.now();
  const Duration hedge = node_.pace.hedge_time() + time_for(held->size, 1e8);
  std::vector<Identity> tried;
  for (const Incarnation partner : held->partners) {  // Another copy there would be no more than the one.
    const HelperEntry* helper = node_.directory.helper(partner);
    if (helper != nullptr && !node_.draining) tried.push_back(helper->identity);
  }
  std::set<size_t> in_flight;
  size_t spares = 0;  // How many of those are late, and so not counted on.
  if (write_here) {
    in_flight.insert(kHere);
    holdings_.write(held, encoded, [answers](const Result<>& written) {
      answers.push({kHere, written.map([] { return NoReply{}; })});
    });
  }
  Duration own_write = kPatience;  // Until it is known.
  Error cause{Code::kUnavailable, "no other helper is active"};
  while (copies > 0) {
    while (in_flight.size() < std::min(copies + spares, kMostInFlight)) {
      const std::optional<Identity> peer = next_peer(tried, !node_.draining, avoid);
      if (!peer) break;
      in_flight.insert(tried.size());
      send(*peer, held, encoded, answers, tried.size());
      tried.push_back(*peer);
    }
    if (in_flight.size() < copies) co_return fail(Code::kUnavailable, "no second copy: {}", cause.message);
    const std::optional<Answer<NoReply>> answer =
        co_await answers.within(hedge * static_cast<int64_t>(1 + spares));
    if (!answer) {
      if (node_.loop.now() - began > 2 * kPatience + hedge)
        co_return fail(Code::kUnavailable, "the disk is stuck");
      node_.count("copy_hedged");
      ++spares;
      for (const size_t late : in_flight) {
        if (late != kHere) shunned_until_[tried[late].incarnation] = node_.loop.now() + kShunTime;
      }
      continue;
    }
    in_flight.erase(answer->from);
    if (answer->result) {
      const Duration took = node_.loop.now() - began;
      if (answer->from == kHere) {
        own_write = took;
      } else {
        note_answer(tried[answer->from].incarnation, node_.pace.lags(took, own_write, held->size));
      }
      --copies;
    } else {
      cause = answer->result.error();
    }
  }
  node_.pace.note_copy(node_.loop.now() - began);
  co_return Result<>();
}

// The hedge time follows recent copies, so a partner that is steadily slow would never be passed over, and
// would slow this helper down with it.
void Copier::note_answer(Incarnation partner, bool lagged) {
  const Instant now = node_.loop.now();
  if (partner != lagging_ && !lagged) return;
  if (std::exchange(lagging_, lagged ? partner : Incarnation{}) != partner) lagging_since_ = now;
  if (!lagged || now - lagging_since_ < kLongestLag) return;
  slow_until_[partner] = now + kShunTime;
}

// The next helper round the ring, so that each has one usual partner and few connections.
std::optional<Identity> Copier::next_peer(const std::vector<Identity>& tried, bool counts_here,
                                          const Address& avoid) {
  const auto has_ended = [now = node_.loop.now()](const auto& item) { return item.second <= now; };
  std::erase_if(shunned_until_, has_ended);
  std::erase_if(slow_until_, has_ended);
  std::set<std::string> used;
  if (counts_here) used.insert(node_.self.domain);
  for (const Identity& peer : tried) used.insert(peer.domain);

  std::vector<const Identity*> willing;
  std::vector<const Identity*> doubtful;
  bool found = false;
  const auto is_prompt = [this](const Identity* peer) { return !slow_until_.contains(peer->incarnation); };
  const auto consider = [&](const HelperEntry& helper, bool active) {
    const Identity& peer = helper.identity;
    if (peer.id == node_.self.id || std::ranges::count(tried, peer.id, &Identity::id) > 0) return;
    const bool fit = active && peer.address != avoid && !shunned_until_.contains(peer.incarnation);
    (fit ? willing : doubtful).push_back(&peer);
    found = fit && is_prompt(&peer) && (!used.contains(peer.domain) || node_.directory.domain_count() == 1);
  };
  const std::vector<const HelperEntry*>& ring = node_.directory.ring();
  const size_t here = node_.directory.ring_position(node_.self);
  for (size_t i = 0; i < ring.size() && !found; ++i) consider(*ring[(here + i) % ring.size()], true);
  if (willing.empty()) {  // An expired lease may only mean that etcd is in trouble.
    for (const auto& [id, helper] : node_.directory.helpers()) {
      if (node_.directory.state_of(helper) == HelperState::kSilent) consider(helper, false);
    }
  }
  std::ranges::stable_partition(willing, is_prompt);
  std::vector<Identity> chosen = spread_over_domains(willing.empty() ? doubtful : willing, 1, used);
  if (chosen.empty()) return std::nullopt;
  return std::move(chosen.front());
}

void Copier::send(const Identity& peer, const HeldRef& held, const Buffers& encoded, const Answers& answers,
                  size_t from) {
  held->asked.push_back(peer);
  const LinkId link = node_.peers.link(peer.address, Traffic::kBulk);
  const Copy copy{peer.incarnation, {node_.self.incarnation, held->serial}};
  node_.rpc.call(link, copy, {.patience = kPatience + time_for(held->size, 1e7), .payload = encoded},
                 [this, link, to = peer.incarnation, held, answers, from](const Result<NoReply>& reply) {
                   if (reply) {
                     held->partners.push_back(to);
                   } else {
                     shunned_until_[to] = node_.loop.now() + kShunTime;
                     if (reply.error().code == Code::kTimeout) node_.peers.reset(link);
                   }
                   answers.push({from, reply});
                 });
}

}  // namespace tp
