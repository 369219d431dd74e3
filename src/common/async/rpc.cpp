#include "common/async/rpc.hpp"

namespace tp {
namespace {

struct WireError {
  Code code = Code::kUnavailable;
  std::string message;
  WaitCause cause{};
  MSGPACK_DEFINE(code, message, cause)
};

Error decode_error(ByteSpan head) {
  Result<WireError> error = deserialize<WireError>(head);
  return error ? Error{error->code, std::move(error->message), error->cause} : error.error();
}

}  // namespace

void Caller::refuse(const Error& error) const {
  send(FrameKind::kError, serialize(WireError{error.code, error.message, error.cause}));
}

void Caller::report_progress(uint64_t progress) const { send(FrameKind::kProgress, serialize(progress)); }

void Caller::send(FrameKind kind, std::string head, Buffers payload) const {
  if (call_ != 0)
    network_->send(link_,
                   {static_cast<uint8_t>(kind), 0, call_, Buffer(std::move(head)), std::move(payload)});
}

Rpc::Rpc(Loop& loop, Network& network) : loop_(loop), network_(network) { network_.set_handler(this); }

Rpc::~Rpc() {
  network_.set_handler(nullptr);
  for (const auto& [key, pending] : pending_) loop_.cancel(pending.timer);
  for (const auto& [link, heard] : opened_) network_.close(link);
}

LinkId Rpc::open(const Address& address) {
  return opened_.emplace(network_.connect(address), loop_.now()).first->first;
}

void Rpc::close(LinkId link) {
  network_.close(link);
  fail_calls(link, {Code::kUnavailable, "the connection was closed"});
}

void Rpc::call_raw(LinkId link, uint16_t type, std::string head, CallOptions options, Done done) {
  const CallKey key{link, ++last_call_};
  Pending& pending = pending_[key] = {options.patience, std::move(options.on_progress),
                                      std::move(options.is_awaited), std::move(done), loop_.now()};
  if (!is_open(link)) return fail_calls(link, {Code::kUnavailable, "the connection is closed"});
  arm(key, pending);
  network_.send(link, {static_cast<uint8_t>(FrameKind::kRequest), type, key.second, Buffer(std::move(head)),
                       std::move(options.payload)});
}

void Rpc::ask_if_awaited(const Caller& caller, Duration patience, std::function<void(bool)> done) {
  const CallKey key{caller.link_, ++last_call_};
  const auto take = [done = std::move(done)](const Result<Buffer>& head) {
    done(head && deserialize<bool>(head->span()).value_or(false));
  };
  arm(key, pending_[key] = {.patience = patience, .done = take, .began = loop_.now()});
  network_.send(
      key.first,
      {static_cast<uint8_t>(FrameKind::kIsAwaited), 0, key.second, Buffer(serialize(caller.call_)), {}});
}

void Rpc::tell_if_awaited(const Frame& question, const Caller& asker) {
  const auto pending = pending_.find({asker.link_, deserialize<uint64_t>(question.head.span()).value_or(0)});
  if (pending == pending_.end() || !pending->second.is_awaited) return asker.reply(pending != pending_.end());
  pending->second.is_awaited([asker](bool is_awaited) { asker.reply(is_awaited); });
}

void Rpc::arm(CallKey key, Pending& pending, int extensions) {
  if (pending.timer != 0) loop_.cancel(pending.timer);
  const Instant due = loop_.now() + pending.patience;
  pending.timer = loop_.at(due, [this, key, due, extensions, &pending] {
    // A loop that runs late may not even have sent the request yet, so the silence says little of the peer.
    if (extensions > 0 && loop_.now() - due > pending.patience / 8) return arm(key, pending, extensions - 1);
    finish(key, fail(Code::kTimeout, "no answer within {} ms", to_ms(pending.patience)));
  });
}

void Rpc::note_round_trip(const Pending& pending) {
  const Duration took = loop_.now() - pending.began;
  round_trip_ = std::min(took, round_trip_.value_or(took));
}

void Rpc::finish(CallKey key, const Result<Buffer>& result) {
  auto node = pending_.extract(key);
  if (node.empty()) return;
  loop_.cancel(node.mapped().timer);
  if (result) note_round_trip(node.mapped());
  node.mapped().done(result);
}

void Rpc::fail_calls(LinkId link, const Error& why) {
  opened_.erase(link);
  in_progress_.forget(link);
  for (auto it = pending_.lower_bound({link, 0}); it != pending_.end() && it->first.first == link; ++it) {
    if (it->second.timer != 0) loop_.cancel(it->second.timer);
    it->second.timer = loop_.at(loop_.now(), [this, key = it->first, why] { finish(key, fail(why)); });
  }
}

void Rpc::dispatch(LinkId link, const Principal& peer, const Frame& frame) {
  const auto service = services_.find(frame.type);
  const bool is_ranks = service != services_.end() && service->second.access == Access::kAnyKey;
  const Result<CallsInProgress::Place> place = in_progress_.admit(link, frame.head.size(), is_ranks);
  const Caller caller(network_, link, frame.call, peer, place.value_or(nullptr));
  if (service == services_.end()) {
    caller.refuse({Code::kUnsupported, fmt::format("unknown message type {}", frame.type)});
  } else if (service->second.access == Access::kPoolKey && !peer.is_pool()) {
    caller.refuse({Code::kDenied, "this needs the pool's key; a user's token can only write simulations"});
  } else if (!place) {
    caller.refuse(place.error());
  } else {
    service->second.handle(frame, caller);
  }
}

void Rpc::on_frame(LinkId link, const Principal& peer, Frame frame) {
  const CallKey key{link, frame.call};
  if (const auto opened = opened_.find(link); opened != opened_.end()) opened->second = loop_.now();
  switch (static_cast<FrameKind>(frame.kind)) {
    case FrameKind::kRequest:
      return dispatch(link, peer, frame);
    case FrameKind::kReply:
      return finish(key, total_size(frame.payload) == 0 ? frame.head : join(frame.payload));
    case FrameKind::kError:
      return finish(key, fail(decode_error(frame.head.span())));
    case FrameKind::kIsAwaited:
      return tell_if_awaited(frame, Caller(network_, link, frame.call, peer, nullptr));
    case FrameKind::kProgress: {
      const auto pending = pending_.find(key);
      const Result<uint64_t> progress = deserialize<uint64_t>(frame.head.span());
      if (pending == pending_.end() || !progress) return;
      note_round_trip(pending->second);
      arm(key, pending->second);
      if (pending->second.on_progress) pending->second.on_progress(*progress);
    }
  }
}

void Rpc::on_closed(LinkId link, const Error& why) {
  fail_calls(link, why);
  for (const auto& observer : link_lost_) observer(link);
}

}  // namespace tp
