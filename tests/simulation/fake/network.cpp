#include "fake/network.hpp"

#include <sstream>

#include "common/async/rpc.hpp"

namespace tp::sim {
namespace {

constexpr Duration kFirstRetransmission = 200ms;
constexpr Duration kLastRetransmission = 6400ms;
constexpr Duration kLongestWireQueue = 200ms;
constexpr size_t kPacketOverheadBytes = 100;

LinkId far_end(LinkId link) { return link ^ 1U; }

template <class T>
Undo keep_in(std::list<T>& list, T item) {
  return Undo([&list, place = list.insert(list.end(), std::move(item))] { list.erase(place); });
}

std::string describe(const Frame& frame) {
  constexpr std::array kKinds{"request", "reply", "error", "progress", "is awaited"};
  std::ostringstream head;
  head << parse_msgpack(frame.head.span()).get();
  std::string text = head.str();  // Relays pass on etcd's values, which are not text.
  std::ranges::replace_if(
      text, [](unsigned char byte) { return byte > '~'; }, '?');
  return fmt::format("{} {} #{} {:.400}", kKinds.at(frame.kind), frame.type, frame.call, text);
}

}  // namespace

Undo Fabric::cut(Cut cut) { return keep_in(cuts_, std::move(cut)); }
Undo Fabric::raise(const Storm& storm) { return keep_in(storms_, storm); }

// The even end is the one that connected.
bool Fabric::is_local(LinkId link) { return end(link & ~LinkId{1}).owner->reach_ == Endpoint::Reach::kLocal; }

LinkId Fabric::connect(Endpoint& from, const Address& address) {
  const LinkId link = ends_.size() + 2;
  const auto listener = listeners_.find(address);
  Endpoint* to = listener == listeners_.end() ? nullptr : listener->second;
  ends_.push_back({&from});
  ends_.push_back({to});
  from.links_.push_back(link);
  if (to != nullptr) to->links_.push_back(far_end(link));
  launch(link, {Packet::Kind::kOpen, {}});
  return link;
}

bool Fabric::is_connecting(LinkId link) {
  end(link).is_connected |= end(far_end(link)).is_reached && !is_cut(far_end(link));
  return !end(link).is_connected;
}

bool Fabric::is_stuck(LinkId link, Duration time) {
  const End& from = end(link);
  const bool has_packets_out =
      !from.unsent.empty() || !from.held.empty() || from.last_arrival > scheduler_.now();
  return is_connecting(link) || (has_packets_out && scheduler_.now() - from.last_delivery >= time);
}

void Fabric::send(LinkId link, Frame frame) {
  if (!end(link).open || scheduler_.stopped()) return;  // Then its peer may have been destroyed.
  const auto request = end(link).requests.find(frame.call);
  const bool answers =
      frame.kind != static_cast<uint8_t>(FrameKind::kRequest) && request != end(link).requests.end();
  const uint16_t type = answers ? request->second.type : frame.type;
  observe(link, frame);
  if (!frame.payload.empty()) frame.payload = {join(frame.payload)};
  Packet packet{Packet::Kind::kFrame, std::move(frame)};
  if (is_local(link)) return launch(link, std::move(packet));
  Random& random = scheduler_.random;
  for (const Storm& storm : storms_) {
    if (!storm.only.empty() && !storm.only.contains(type)) continue;
    const bool delayed = random.chance(storm.delays);
    if (delayed || random.chance(storm.repeats)) {
      scheduler_.after(random.around(1ms, storm.longest_delay),
                       [this, link, packet] { arrive(link, packet); });
    }
    if (random.chance(storm.resets)) scheduler_.after(random.up_to(1ms), [this, link] { reset(link); });
    if (delayed || random.chance(storm.loss)) return scheduler_.trace("  (lost or delayed)");
  }
  launch(link, std::move(packet));
}

void Fabric::observe(LinkId link, const Frame& frame) {
  const Site& from = end(link).owner->process_.site;
  const Endpoint* peer = end(far_end(link)).owner;
  const Site* to = peer != nullptr ? &peer->process_.site : nullptr;
  if (scheduler_.tracing)
    scheduler_.trace("  {} > {} {}", from.name, to != nullptr ? to->name : "nobody", describe(frame));
  if (is_local(link)) {
    for (const auto& observer : on_local) observer(from, frame);
  } else if (frame.kind == static_cast<uint8_t>(FrameKind::kRequest)) {
    for (const auto& observer : on_request) observer(from, to, frame);
  } else if (frame.kind < static_cast<uint8_t>(FrameKind::kProgress)) {
    const auto request = end(link).requests.extract(frame.call);
    if (request.empty() || frame.kind != static_cast<uint8_t>(FrameKind::kReply)) return;
    for (const auto& observer : on_reply) observer(from, request.mapped(), frame);
  }
}

void Fabric::close(LinkId link) {
  End& from = end(link);
  if (!std::exchange(from.open, false)) return;
  if (from.unsent.empty()) return launch(link, {Packet::Kind::kClose, {}});
  from.unsent = {{Packet::Kind::kClose, {}}};
}

void Fabric::launch(LinkId link, Packet packet) {
  if (scheduler_.stopped()) return;  // Its peer may have been destroyed.
  end(link).unsent.push_back(std::move(packet));
  if (end(link).unsent.size() == 1) transmit(link, kFirstRetransmission);
}

void Fabric::transmit(LinkId link, Duration pause) {
  for (End& from = end(link); !from.unsent.empty(); from.unsent.pop_front(), pause = kFirstRetransmission) {
    Packet& packet = from.unsent.front();
    const std::optional<Duration> queued = queue_on_wire(link, packet.frame);
    if (!queued) {
      return scheduler_.after(pause + scheduler_.random.up_to(kLongestWireQueue), [this, link, pause] {
        transmit(link, std::min(2 * pause, kLastRetransmission));
      });
    }
    from.last_arrival = std::max(from.last_arrival, scheduler_.now() + *queued + latency(link, packet.frame));
    scheduler_.after(from.last_arrival - scheduler_.now(),
                     [this, link, packet = std::move(packet)]() mutable { arrive(link, std::move(packet)); });
  }
}

// Gives the time until the frame is through a slow link, or nothing if that link drops it.
std::optional<Duration> Fabric::queue_on_wire(LinkId link, const Frame& frame) {
  const Endpoint* sender = end(link).owner;
  const Endpoint* receiver = end(far_end(link)).owner;
  if (sender == nullptr || receiver == nullptr || sender == receiver || is_local(link)) return 0ms;
  Site& from = sender->process_.site.wire();
  Site& to = receiver->process_.site.wire();
  const double loss = from.link_loss + to.link_loss;
  if (loss > 0 && scheduler_.random.chance(loss)) return std::nullopt;
  const Duration now = scheduler_.now();
  const auto bytes =
      static_cast<double>(kPacketOverheadBytes + frame.head.size() + total_size(frame.payload));
  const std::array<std::pair<double, Duration*>, 2> queues{
      {{from.link_bytes_per_second, &from.sending_until}, {to.link_bytes_per_second, &to.receiving_until}}};
  for (const auto& [rate, busy_until] : queues) {
    if (rate > 0 && *busy_until > now + kLongestWireQueue) return std::nullopt;
  }
  Duration through = now;
  for (const auto& [rate, busy_until] : queues) {
    if (rate == 0) continue;
    *busy_until = std::max(*busy_until, now) + from_seconds(bytes / rate);
    through = std::max(through, *busy_until);
  }
  return from.link_delay + to.link_delay + through - now;
}

Duration Fabric::latency(LinkId link, const Frame& frame) {
  const auto is_slow = [](const End& side) { return side.owner && side.owner->process_.site.slow_network; };
  const auto bytes = static_cast<int64_t>(total_size(frame.payload));
  if (is_local(link)) return scheduler_.random.around(10us, 200us) + bytes * 1ns;
  if (is_slow(end(link)) || is_slow(end(far_end(link))))
    return scheduler_.random.around(10ms, 500ms) + bytes * 1us;
  return scheduler_.random.around(30us, 2ms) + bytes * 1ns;
}

bool Fabric::is_cut(LinkId link) {
  if (end(link).owner == nullptr || end(far_end(link)).owner == nullptr || is_local(link)) return false;
  const Site& from = end(link).owner->process_.site.wire();
  const Site& to = end(far_end(link)).owner->process_.site.wire();
  return from.mute || to.deaf || !from.powered || !to.powered ||
         std::ranges::any_of(cuts_, [&](const Cut& cut) { return cut(from, to); });
}

void Fabric::arrive(LinkId link, Packet packet) {
  End& from = end(link);
  if (from.owner != nullptr && !from.owner->process_.alive() && scheduler_.random.chance(0.3))
    from.losing = true;
  if (from.losing && packet.kind == Packet::Kind::kFrame) return;
  if (from.held.empty() && !is_cut(link)) return deliver(far_end(link), std::move(packet));
  from.held.push_back(std::move(packet));
  if (from.held.size() == 1) retransmit(link, kFirstRetransmission);
}

void Fabric::retransmit(LinkId link, Duration pause) {
  scheduler_.after(pause, [this, link, pause] {
    const bool cut = is_cut(link);
    if (cut && pause < kLastRetransmission) return retransmit(link, 2 * pause);
    std::vector<Packet> held = std::exchange(end(link).held, {});
    if (cut) return reset(link);
    for (Packet& packet : held) deliver(far_end(link), std::move(packet));
  });
}

void Fabric::reset(LinkId link) {
  deliver(link, {Packet::Kind::kClose, {}});
  deliver(far_end(link), {Packet::Kind::kClose, {}});
}

void Fabric::deliver(LinkId to, Packet packet) {
  Endpoint* owner = end(to).owner;
  if (owner == nullptr || !owner->process_.alive()) return close(to);
  end(to).is_reached = true;
  end(far_end(to)).last_delivery = scheduler_.now();
  end(to).is_connected |= packet.kind == Packet::Kind::kFrame;
  if (packet.kind == Packet::Kind::kOpen) return;
  const bool is_accepted = (to & 1U) != 0;
  const bool waits = is_accepted && scheduler_.now() >= end(to).expedited_until;
  auto hand_over = [this, to, owner, packet = std::move(packet)]() mutable {
    if (!end(to).open || owner->handler_ == nullptr) return;
    if (packet.kind == Packet::Kind::kClose) {
      end(to).open = false;
      return owner->handler_->on_closed(to, {Code::kUnavailable, std::system_category().message(ECONNRESET)});
    }
    const Frame& frame = packet.frame;
    if (frame.kind == static_cast<uint8_t>(FrameKind::kRequest) && frame.call != 0 && !is_local(to))
      end(to).requests[frame.call] = {frame.kind, frame.type, frame.call, frame.head, {}};
    owner->handler_->on_frame(to, end(far_end(to)).owner->principal_, std::move(packet.frame));
  };
  if (waits) return owner->process_.defer(std::move(hand_over));
  owner->process_.post(std::move(hand_over));
}

void Endpoint::close_all() {
  for (const LinkId link : links_) close(link);
}

}  // namespace tp::sim
