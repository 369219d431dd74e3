#include "common/net/link.hpp"

#include "common/net/local_socket.hpp"

namespace tp::net {
namespace {

// What one link may read, and write, before the others get their turn.
constexpr size_t kTurnBytes = size_t{1} << 20;
// From this size on, the rest of a head or payload is awaited whole and read straight into its buffer.
constexpr size_t kDirectBytes = size_t{16} << 10;
// Read along with it: enough for the next frame's header and head, and little of its payload.
constexpr size_t kLookaheadBytes = 512;
// What close() still hands to the kernel, so that a last answer gets out.
constexpr size_t kFarewellBytes = size_t{64} << 10;
// Between an answer and the next request, within one block.
constexpr Duration kLongestPause = 2s;
// Before a host's next address is tried beside one that is silent, as in RFC 8305.
constexpr Duration kAttemptDelay = 250ms;

}  // namespace

// A callback that runs `method`, unless the link has ended by then.
template <class... Args>
auto Link::step(void (Link::*method)(Args...)) {
  return [weak = weak_from_this(), method](Args... args) {
    if (const auto self = weak.lock(); self && self->live_) (*self.*method)(std::move(args)...);
  };
}

void Link::connect(const Address& address, const Credentials& credentials) {
  address_ = address;
  if (credentials.user.size() > kMaxUserNameBytes) {
    return abandon({Code::kDenied, fmt::format("a user's name has at most {} bytes", kMaxUserNameBytes)});
  }
  begin(Handshake::connecting(credentials, random_key()));
  if (!is_local(address)) return reactor_.resolver().resolve(address, step(&Link::resolved));
  Result<Socket> socket = Socket::adopt(reactor_, connect_local(address));
  if (!socket) return abandon(socket.error());
  await_connection(0, std::move(*socket));
}

bool Link::is_connecting() {
  return opening_ && !opening_->attempts.empty() &&
         std::ranges::none_of(opening_->attempts, [](auto& attempt) { return attempt.second.has_peer(); });
}

void Link::accept(Socket socket, const Key& pool_key, const TokenIds& revoked, bool admits_users) {
  begin(Handshake::accepting(pool_key, random_key(), &revoked));
  opening_->admits_users = admits_users;
  socket_.emplace(std::move(socket));
  await_input();
}

void Link::begin(Handshake handshake) {
  opening_ = std::make_unique<Opening>(Opening{std::move(handshake)});
  opening_->deadline = reactor_.at(reactor_.now() + kHandshakeLimit, step(&Link::timed_out));
}

void Link::timed_out() {
  abandon({Code::kUnavailable, fmt::format("no answer to connecting within {} ms", to_ms(kHandshakeLimit))});
}

void Link::resolved(Result<Endpoints> endpoints) {
  if (!endpoints) return abandon({Code::kUnavailable, endpoints.error().message});
  opening_->endpoints = std::move(*endpoints);
  try_next_endpoint({});
}

void Link::try_next_endpoint(Error why) {
  reactor_.cancel(std::exchange(opening_->next_attempt, 0));
  while (opening_->tried < opening_->endpoints.size()) {
    const size_t attempt = opening_->tried++;
    Result<Socket> socket = Socket::connect(reactor_, opening_->endpoints[attempt]);
    if (socket) return await_connection(attempt, std::move(*socket));
    why = socket.error();
  }
  if (opening_->attempts.empty()) abandon(std::move(why));
}

void Link::await_connection(size_t attempt, Socket socket) {
  Socket& kept = opening_->attempts.emplace(attempt, std::move(socket)).first->second;
  kept.when_writable([go_on = step(&Link::connected), attempt] { go_on(attempt); });
  if (opening_->tried == opening_->endpoints.size()) return;
  opening_->next_attempt = reactor_.at(reactor_.now() + kAttemptDelay,
                                       [go_on = step(&Link::try_next_endpoint)] { go_on(Error()); });
}

void Link::connected(size_t attempt) {
  if (socket_) return;
  auto ended = opening_->attempts.extract(attempt);
  if (const Result<> outcome = ended.mapped().connect_outcome(); !outcome)
    return try_next_endpoint(outcome.error());
  socket_.emplace(std::move(ended.mapped()));
  opening_->attempts.clear();
  reactor_.cancel(std::exchange(opening_->next_attempt, 0));
  if (attempt > 0) reactor_.resolver().prefer(address_, opening_->endpoints[attempt]);
  outbox_.push(Buffer(opening_->handshake.take_output()));
  request_flush();
  await_input();
}

Result<> Link::shake_hands(ByteSpan& input) {
  Result<> outcome = opening_->handshake.receive(input);
  token_ = opening_->handshake.token();
  outbox_.push(Buffer(opening_->handshake.take_output()));
  if (!outcome) {
    if (const std::optional<uint8_t> version = opening_->handshake.other_version())
      owner_->on_stranger({socket_->peer_host(), *version});
    // A peer of another version or with a revoked token learns that, and can tell its user.
    active_at_ = reactor_.now();
    if (outbox_.bytes() > 0) (void)outbox_.send_some(socket_->number(), kFarewellBytes);
    return outcome;
  }
  if (opening_->handshake.done()) {
    if (!peer_is_this_user(socket_->number())) return fail(Code::kDenied, "the socket is another user's");
    peer_ = opening_->handshake.principal();

    if (faces_user() && !opening_->admits_users) return fail(Code::kUnavailable, "too many connections");
    decoder_ = FrameDecoder(faces_user() ? kMaxUserFrameBytes : kMaxPoolFrameBytes);
    outbox_.append(std::move(opening_->held));
    end_opening();
  }
  request_flush();
  return {};
}

void Link::end_opening() {
  reactor_.cancel(opening_->deadline);
  reactor_.cancel(opening_->next_attempt);
  for (auto& [attempt, socket] : opening_->attempts) socket.discard_on_close();
  opening_.reset();
}

void Link::await_input() {
  const size_t missing = decoder_.section().missing();
  // Rounded down, so that a row of like frames sets it once.
  socket_->wake_at(missing < kDirectBytes ? 1 : std::min(missing, kTurnBytes) / 1024 * 1024);
  socket_->when_readable(step(&Link::on_readable));
}

// At the start of a burst thousands of ranks call at once. Answers and expedited callers go first, and
// callers in the midst of a block do not queue behind the new ones.
void Link::on_readable() {
  const Instant now = reactor_.now();
  if (!address_.empty() || now - expedited_at_ < kLongestPause) return read();
  const bool starts_anew = opening_ || now - active_at_ > kLongestPause;
  reactor_.defer(starts_anew ? Reactor::Queue::kNew : Reactor::Queue::kOngoing, step(&Link::read));
}

void Link::read() {
  if (reactor_.haulers() != nullptr && decoder_.section().missing() >= kLeastHauledBytes) return haul_in();
  for (size_t total = 0; total < kTurnBytes;) {
    Section& section = decoder_.section();
    std::span<std::byte> direct;
    std::span<std::byte> scratch = reactor_.scratch();
    if (section.missing() >= kDirectBytes) {
      direct = section.space().first(std::min(section.missing(), 2 * kTurnBytes));
      scratch = scratch.first(direct.size() == section.missing() ? kLookaheadBytes : 0);
    }
    std::array<iovec, 2> into{{{direct.data(), direct.size()}, {scratch.data(), scratch.size()}}};
    const Result<size_t> received = Socket::receive(socket_->number(), into);
    if (!received) return abandon(received.error());
    const size_t placed = std::min(*received, direct.size());
    section.advance(placed);
    consume(scratch.first(*received - placed));
    if (!live_) return;
    total += *received;
    const bool drained = *received < direct.size() + scratch.size();
    if (drained || decoder_.section().missing() >= kTurnBytes / 2) break;
  }
  await_input();
}

void Link::haul_in() {
  const std::span<std::byte> space = decoder_.section().space();
  const auto receive = [space, memory = decoder_.section().buffer()](int socket) {
    iovec into{space.data(), std::min(space.size(), kMostHauledBytes)};
    return Socket::receive(socket, {&into, 1});
  };
  reactor_.haulers()->haul(socket_->lend(), receive, step(&Link::hauled_in));
}

void Link::hauled_in(Result<size_t> received) {
  if (!received) return abandon(std::move(received.error()));
  decoder_.section().advance(*received);
  consume({});
  if (live_) await_input();
}

void Link::consume(ByteSpan input) {
  if (opening_) {
    if (const Result<> outcome = shake_hands(input); !outcome) return abandon(outcome.error());
  }
  while (live_ && !opening_) {
    Result<std::optional<Frame>> frame = decoder_.next(input);
    if (!frame) return abandon(frame.error());
    if (!*frame) return;
    owner_->on_frame(id_, peer_, std::move(**frame));
  }
}

void Link::send(Frame frame) {
  if (!live_) return;
  if (address_.empty()) active_at_ = reactor_.now();
  Outbox& outbox = opening_ ? opening_->held : outbox_;
  if (const size_t size = frame.head.size() + total_size(frame.payload); size > kMaxPoolFrameBytes) {
    return abandon({Code::kUnavailable, fmt::format("a frame of {} bytes is too large to send", size)});
  }
  if (outbox.bytes() > (faces_user() ? kMaxBacklogToUserBytes : kMaxBacklogToPoolBytes)) {
    return abandon({Code::kUnavailable, fmt::format("the peer has left {} bytes unread", outbox.bytes())});
  }
  outbox.push(encode_header(frame));
  outbox.push(std::move(frame.head));
  for (Buffer& piece : frame.payload) outbox.push(std::move(piece));
  request_flush();
}

void Link::request_flush() {
  if (outbox_.bytes() > 0 && !std::exchange(flush_pending_, true)) reactor_.when_flushing(step(&Link::flush));
}

void Link::flush() {
  if (reactor_.haulers() != nullptr && outbox_.bytes() >= kLeastHauledBytes) return haul_out();
  const Result<bool> took_all = outbox_.send_some(socket_->number(), kTurnBytes);
  if (!took_all) return abandon(took_all.error());
  flush_again(*took_all);
}

void Link::flush_again(bool took_all) {
  if (!took_all) return socket_->when_writable(step(&Link::flush));
  flush_pending_ = outbox_.bytes() > 0;
  if (flush_pending_) reactor_.when_polled(step(&Link::flush));
}

void Link::haul_out() {
  const auto send = [part = outbox_.front(kMostHauledBytes)](int socket) mutable {
    const size_t offered = part.bytes();
    return part.send_some(socket, kMostHauledBytes).map([&](bool /*took_all*/) {
      return offered - part.bytes();
    });
  };
  reactor_.haulers()->haul(socket_->lend(), send, step(&Link::hauled_out));
}

void Link::hauled_out(Result<size_t> sent) {
  if (!sent) return abandon(std::move(sent.error()));
  outbox_.drop(*sent);
  flush_again(*sent > 0);
}

void Link::end_if_among(const TokenIds& revoked) {
  if (live_ && !token_.empty() && revoked.contains(token_))
    abandon({Code::kRevoked, "its token was revoked"});
}

void Link::close() {
  owner_ = nullptr;
  if (outbox_.bytes() > 0 && outbox_.bytes() <= kFarewellBytes)
    (void)outbox_.send_some(socket_->number(), kFarewellBytes);
  shut();
}

void Link::abandon(Error why) {
  if (!address_.empty()) why.message = fmt::format("{}: {}", address_, why.message);
  shut();
  reactor_.post([self = shared_from_this(), why = std::move(why)] {
    if (self->owner_ != nullptr) std::exchange(self->owner_, nullptr)->on_closed(self->id_, why);
  });
}

void Link::shut() {
  live_ = false;
  if (opening_) end_opening();
  // A reset is one packet, and is never sent again. An orderly close is four, and only a last answer needs
  // it.
  const bool has_answered = address_.empty() && reactor_.now() - active_at_ < kLongestPause;
  if (socket_ && (outbox_.bytes() > 0 || !has_answered)) socket_->discard_on_close();
  socket_.reset();
  outbox_ = {};
}

}  // namespace tp::net
