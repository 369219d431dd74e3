// One TCP connection: it connects, shakes hands, and then carries frames.
#pragma once

#include <map>

#include "common/net/framing.hpp"
#include "common/net/handshake.hpp"
#include "common/net/outbox.hpp"

namespace tp::net {

constexpr Duration kHandshakeLimit = 5s;  // Looking up and connecting included.
// A link whose peer leaves more than this unread fails.
constexpr size_t kMaxBacklogToUserBytes = size_t{8} << 20;
constexpr size_t kMaxBacklogToPoolBytes = size_t{512} << 20;

// Work in progress keeps it alive, so any of its methods may be called from inside a callback.
class Link : public std::enable_shared_from_this<Link> {
 public:
  Link(Reactor& reactor, Network::Handler& owner)
      : reactor_(reactor), owner_(&owner), id_(reactor.new_link_id()) {}

  // Call one of these two, once. `revoked` must last until the link has ended.
  void connect(const Address& address, const Credentials& credentials);
  void accept(Socket socket, const Key& pool_key, const TokenIds& revoked, bool admits_users);

  [[nodiscard]] LinkId id() const { return id_; }
  [[nodiscard]] bool is_connecting();
  [[nodiscard]] bool is_stuck(Duration time) {
    return is_connecting() || (socket_ && socket_->awaits_ack(time));
  }
  void send(Frame frame);
  void expedite() { expedited_at_ = reactor_.now(); }
  void copy_backlog() { (opening_ ? opening_->held : outbox_).copy_pieces(); }
  void end_if_among(const TokenIds& revoked);
  // The owner hears nothing more.
  void close();

 private:
  // What only a link that is not up yet needs.
  struct Opening {
    Handshake handshake;
    Loop::TimerId deadline = 0;
    bool admits_users = true;
    Endpoints endpoints;
    size_t tried = 0;
    std::map<size_t, Socket> attempts;  // By the place of their endpoint. The first to connect is kept.
    Loop::TimerId next_attempt = 0;
    Outbox held;  // Frames wait until the peer has proved itself.
  };

  template <class... Args>
  auto step(void (Link::*method)(Args...));
  void begin(Handshake handshake);
  void resolved(Result<Endpoints> endpoints);
  void try_next_endpoint(Error why);
  void await_connection(size_t attempt, Socket socket);
  void connected(size_t attempt);
  void end_opening();
  Result<> shake_hands(ByteSpan& input);

  void await_input();
  void on_readable();
  void read();
  void haul_in();
  void hauled_in(Result<size_t> received);
  void consume(ByteSpan input);
  void request_flush();
  void flush();
  void flush_again(bool took_all);
  void haul_out();
  void hauled_out(Result<size_t> sent);

  void timed_out();
  void abandon(Error why);
  void shut();
  [[nodiscard]] bool faces_user() const { return address_.empty() && !peer_.is_pool(); }

  Reactor& reactor_;
  Network::Handler* owner_;  // Null once closed.
  LinkId id_;
  Address address_;  // Empty if it was accepted.
  Principal peer_;
  std::string token_;
  std::optional<Socket> socket_;
  std::unique_ptr<Opening> opening_;
  FrameDecoder decoder_{0};
  Outbox outbox_;
  Instant active_at_;  // When an accepted link was last sent a frame.
  Instant expedited_at_;
  bool flush_pending_ = false;
  bool live_ = true;
};

}  // namespace tp::net
