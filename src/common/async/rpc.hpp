// Typed calls over a Network. A message is a serializable struct with `static constexpr kType`; one that is
// answered also has a `Reply` type.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "common/async/calls_in_progress.hpp"
#include "common/async/inbox.hpp"
#include "common/base/serial.hpp"
#include "common/env/network.hpp"

namespace tp {

enum class FrameKind : uint8_t { kRequest = 0, kReply = 1, kError = 2, kProgress = 3, kIsAwaited = 4 };

struct NoReply {
  MSGPACK_DEFINE()
};

// One received message, and the way to answer it. Copies may be kept; the first answer counts. The call is in
// progress until the last copy has gone.
class Caller {
 public:
  Caller(Network& network, LinkId link, uint64_t call, Principal principal, CallsInProgress::Place place)
      : network_(&network),
        link_(link),
        call_(call),
        principal_(std::move(principal)),
        place_(std::move(place)) {}

  template <class Reply>
  void reply(const Reply& reply) const {
    send(FrameKind::kReply, serialize(reply));
  }
  template <class Reply>
  void reply(const Result<Reply>& result) const {
    result ? reply(*result) : refuse(result.error());
  }
  // For call_raw(). The bytes are not copied, and must have checksums of their own.
  void reply_with_payload(Buffers bytes) const {
    send(FrameKind::kReply, serialize(NoReply()), std::move(bytes));
  }
  void refuse(const Error& error) const;
  // Restarts the caller's patience.
  void report_progress(uint64_t progress) const;

  // Lets this caller's next request pass those of others.
  void expedite_next() const { network_->expedite(link_); }

  [[nodiscard]] LinkId link() const { return link_; }
  [[nodiscard]] const Principal& principal() const { return principal_; }

 private:
  friend class Rpc;
  void send(FrameKind kind, std::string head, Buffers payload = {}) const;
  Network* network_;
  LinkId link_;
  uint64_t call_;
  Principal principal_;
  CallsInProgress::Place place_;
};

struct CallOptions {
  // The call fails with kTimeout after this long with neither an answer nor a progress report; later if this
  // node's own loop was held up.
  Duration patience = 1s;
  Buffers payload;
  std::function<void(uint64_t)> on_progress;
  // Gives the answer to ask_if_awaited(). Without it, a call is awaited until it ends.
  std::function<void(std::function<void(bool)>)> is_awaited;
};

enum class Access : uint8_t { kAnyKey, kPoolKey };

class Rpc final : private Network::Handler {
 public:
  Rpc(Loop& loop, Network& network);
  Rpc(const Rpc&) = delete;
  Rpc& operator=(const Rpc&) = delete;
  ~Rpc() override;

  LinkId open(const Address& address);
  [[nodiscard]] bool is_open(LinkId link) const { return opened_.contains(link); }
  // These two as in Network.
  [[nodiscard]] bool is_connecting(LinkId link) const {
    return is_open(link) && network_.is_connecting(link);
  }
  [[nodiscard]] bool is_stuck(LinkId link, Duration time) const {
    return is_open(link) && network_.is_stuck(link, time);
  }
  // Since anything last came back on an open link, or else since it was opened.
  [[nodiscard]] Duration silence(LinkId link) const { return loop_.now() - opened_.at(link); }
  // The least that any call has taken.
  [[nodiscard]] Duration round_trip() const { return round_trip_.value_or(0ms); }
  // Calls that wait on the link fail with kUnavailable.
  void close(LinkId link);

  // `done` gets the reply, the peer's error, kUnavailable or kTimeout: exactly once, and never inside call().
  template <class Request>
  void call(LinkId link, const Request& request, CallOptions options,
            std::function<void(Result<typename Request::Reply>)> done) {
    call_raw(link, Request::kType, serialize(request), std::move(options),
             [done = std::move(done)](const Result<Buffer>& head) {
               if (!head) return done(fail(head.error()));
               done(deserialize<typename Request::Reply>(head->span()));
             });
  }

  // The same, for a request and a reply that stay serialized. `done` gets the reply's payload if it has one.
  void call_raw(LinkId link, uint16_t type, std::string head, CallOptions options,
                std::function<void(const Result<Buffer>&)> done);

  // The same, to be awaited.
  template <class Request>
  Inbox<Result<typename Request::Reply>> ask(LinkId link, const Request& request, Duration patience) {
    const Inbox<Result<typename Request::Reply>> answer(loop_);
    call(link, request, {.patience = patience}, answer.sink());
    return answer;
  }

  // A request may be of any age, since a link or a process can stand still. So before an act that must not be
  // repeated later, this asks whether its caller still waits. `done` is as in call().
  void ask_if_awaited(const Caller& caller, Duration patience, std::function<void(bool)> done);

  template <class Message>
  void tell(LinkId link, const Message& message, Buffers payload = {}) {
    network_.send(link, {static_cast<uint8_t>(FrameKind::kRequest), Message::kType, 0,
                         Buffer(serialize(message)), std::move(payload)});
  }

  // `handler` takes (Message, Caller), and the payload as a Buffer after them if it wants it.
  template <class Message, class Function>
  void serve(Access access, Function handler) {
    invariant(!services_.contains(Message::kType), "each type of message has one handler");
    services_[Message::kType] = {access,
                                 [handler = std::move(handler)](const Frame& frame, const Caller& caller) {
                                   Result<Message> message = deserialize<Message>(frame.head.span());
                                   if (!message)
                                     return caller.refuse({Code::kInvalid, message.error().message});
                                   if constexpr (std::is_invocable_v<Function, Message, Caller>) {
                                     handler(std::move(*message), caller);
                                   } else {
                                     handler(std::move(*message), caller, join(frame.payload));
                                   }
                                 }};
  }

  // Each observer is called for every link that fails or that its peer closes.
  void on_link_lost(std::function<void(LinkId)> observer) { link_lost_.push_back(std::move(observer)); }

 private:
  using Done = std::function<void(const Result<Buffer>&)>;
  struct Pending {
    Duration patience;
    std::function<void(uint64_t)> on_progress;
    std::function<void(std::function<void(bool)>)> is_awaited;
    Done done;
    Instant began;
    Loop::TimerId timer = 0;
  };
  struct Service {
    Access access = Access::kPoolKey;
    std::function<void(const Frame&, const Caller&)> handle;
  };
  using CallKey = std::pair<LinkId, uint64_t>;

  void arm(CallKey key, Pending& pending, int extensions = 3);
  void note_round_trip(const Pending& pending);
  void finish(CallKey key, const Result<Buffer>& result);
  void fail_calls(LinkId link, const Error& why);
  void dispatch(LinkId link, const Principal& peer, const Frame& frame);
  void tell_if_awaited(const Frame& question, const Caller& asker);
  void on_frame(LinkId link, const Principal& peer, Frame frame) override;
  void on_closed(LinkId link, const Error& why) override;

  Loop& loop_;
  Network& network_;
  std::map<LinkId, Instant> opened_;  // With the start of their silence.
  std::map<CallKey, Pending> pending_;
  std::unordered_map<uint16_t, Service> services_;
  CallsInProgress in_progress_;
  std::vector<std::function<void(LinkId)>> link_lost_;
  uint64_t last_call_ = 0;
  std::optional<Duration> round_trip_;
};

}  // namespace tp
