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

Placed placed_of(const std::vector<Record>& records) {
  Placed placed{{records.front().run, records.front().header.step}};
  for (const Record& record : records) placed.keys.push_back({record.header.slot, record.header.digest});
  return placed;
}

}  // namespace

Copier::Copier(Node& node, Depot& depot) : node_(node), depot_(depot) {
  node_.serve(this, &Copier::on_copy);
  node_.rpc.serve<Placed>(Access::kPoolKey, [this](const Placed& placed, const Caller& /*caller*/) {
    depot_.placed(placed.step, placed.keys, placed.holders);
  });
}

void Copier::on_copy(const Copy& request, const Caller& caller, const Buffer& payload) {
  if (request.to != node_.self.incarnation)
    return caller.refuse({Code::kUnavailable, "the helper has restarted"});
  if (depot_.full()) return caller.refuse({Code::kUnavailable, "the helper's staging space is full"});
  caller.expedite_next();
  std::vector<Record> records;
  uint64_t offset = 0;
  for (const uint64_t size : request.sizes) {
    if (size > payload.size() - offset) return caller.refuse({Code::kInvalid, "the records are cut short"});
    Result<Record> record = decode_record(payload.slice(std::exchange(offset, offset + size), size));
    if (!record) return caller.refuse({Code::kUnavailable, record.error().message});
    records.push_back(std::move(*record));
  }
  depot_.hold(std::move(records),
              [caller](const Result<>& held) { caller.reply(held.map([] { return NoReply{}; })); });
}

void Copier::announce(const Placed& placed) {
  for (const Incarnation holder : placed.holders) {
    if (holder == node_.self.incarnation) {
      depot_.placed(placed.step, placed.keys, placed.holders);
    } else if (const HelperEntry* helper = node_.directory.helper(holder)) {
      node_.rpc.tell(node_.peers.link(helper->identity.address), placed);
    }
  }
}

Task<Result<Holders>> Copier::stage(Record record, Address avoid) {
  std::vector<Record> records;
  records.push_back(std::move(record));
  Placed placed = placed_of(records);
  const Result<Holders> holders = co_await replicate(std::move(records), kCopies, true, avoid);
  if (!holders) co_return holders;
  placed.holders = *holders;
  announce(placed);
  co_return holders;
}

Task<Result<Holders>> Copier::spread(std::vector<Record> records, size_t copies, bool keeps) {
  Placed placed = placed_of(records);
  const Address nobody;
  const Result<Holders> holders = co_await replicate(std::move(records), copies, false, nobody);
  if (!holders) co_return holders;
  placed.holders = *holders;
  if (keeps) placed.holders.insert(placed.holders.begin(), node_.self.incarnation);
  announce(placed);
  co_return holders;
}

Task<Result<Holders>> Copier::replicate(std::vector<Record> records, size_t copies, bool write_here,
                                        Address avoid) {
  Buffers encoded;
  std::vector<uint64_t> sizes;
  for (const Record& record : records) {
    const Buffers pieces = encode_record(record);
    sizes.push_back(total_size(pieces));
    encoded.insert(encoded.end(), pieces.begin(), pieces.end());
  }
  const uint64_t bytes = total_size(encoded);
  Holders holders;
  const Answers answers(node_.loop);
  const Instant began = node_.loop.now();
  const Duration hedge = node_.pace.hedge_time() + time_for(bytes, 1e8);
  std::vector<Identity> tried;
  std::set<size_t> in_flight;
  size_t spares = 0;  // How many of those are late, and so not counted on.
  if (write_here) {
    in_flight.insert(kHere);
    depot_.hold(std::move(records), [answers](const Result<>& written) {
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
      send(*peer, sizes, encoded, answers, tried.size());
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
        holders.insert(holders.begin(), node_.self.incarnation);
      } else {
        holders.push_back(tried[answer->from].incarnation);
        note_answer(tried[answer->from].incarnation, node_.pace.lags(took, own_write, bytes));
      }
      --copies;
    } else {
      cause = answer->result.error();
    }
  }
  node_.pace.note_copy(node_.loop.now() - began);
  co_return holders;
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

void Copier::send(const Identity& peer, const std::vector<uint64_t>& sizes, const Buffers& encoded,
                  const Answers& answers, size_t from) {
  const LinkId link = node_.peers.link(peer.address, Traffic::kBulk);
  const Copy copy{peer.incarnation, sizes};
  node_.rpc.call(link, copy, {.patience = kPatience + time_for(total_size(encoded), 1e7), .payload = encoded},
                 [this, link, to = peer.incarnation, answers, from](const Result<NoReply>& reply) {
                   if (!reply) {
                     shunned_until_[to] = node_.loop.now() + kShunTime;
                     if (reply.error().code == Code::kTimeout) node_.peers.reset(link);
                   }
                   answers.push({from, reply});
                 });
}

}  // namespace tp
