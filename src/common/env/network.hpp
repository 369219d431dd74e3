#pragma once

#include <functional>
#include <set>
#include <string>

#include "common/base/buffer.hpp"
#include "common/base/result.hpp"
#include "common/env/address.hpp"
#include "common/env/loop.hpp"

namespace tp {

using LinkId = uint64_t;  // Never 0, and never reused.

// Whose key opened a link. The pool's key makes a helper or operator; a token makes one user.
struct Principal {
  std::string user;   // Empty for the pool's key.
  std::string token;  // Its id, if the user's own link has proved it.

  [[nodiscard]] bool is_pool() const { return user.empty(); }
};

// Names of tokens that may be shown to anyone.
using TokenIds = std::set<std::string>;

// Limits on what a link accepts. A larger frame closes it.
// From the holder of a token. The largest is a declaration that is full of attributes.
constexpr size_t kMaxUserFrameBytes = size_t{6} << 20;
constexpr size_t kMaxPoolFrameBytes = size_t{160} << 20;

struct Frame {
  uint8_t kind = 0;
  uint16_t type = 0;
  uint64_t call = 0;
  Buffer head;      // Checksummed by the transport, with the fields above.
  Buffers payload;  // Carries its own checksums. Sent without a copy; arrives as at most one piece.
};

// A peer whose link was refused for its wire version. It has proved no key.
struct Stranger {
  std::string host;
  uint8_t wire_version = 0;
  Duration age{0};  // Since the last time.
};

// Authenticated links that carry frames both ways. A real link keeps their order; protocol code must stay
// correct if frames are lost, repeated or reordered.
class Network {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void on_frame(LinkId link, const Principal& peer, Frame frame) = 0;
    // The link failed or the peer closed it: kUnavailable, kRevoked, or kDenied for a wrong key or wire
    // version.
    virtual void on_closed(LinkId link, const Error& why) = 0;
    // Only between the parts of a real network.
    virtual void on_stranger(const Stranger& /*peer*/) {}
  };

  virtual ~Network() = default;
  // Null stops deliveries.
  virtual void set_handler(Handler* handler) = 0;
  // Returns at once. Frames may be sent before the link is up.
  virtual LinkId connect(const Address& address) = 0;
  // True while the peer's machine has not answered connect(). Its kernel does that, however busy the peer is.
  [[nodiscard]] virtual bool is_connecting(LinkId /*link*/) { return false; }
  // True if it is connecting, or has bytes to deliver and the peer's machine has acknowledged none for so
  // long.
  [[nodiscard]] virtual bool is_stuck(LinkId link, Duration /*time*/) { return is_connecting(link); }
  // Never blocks. Does nothing on a closed link.
  virtual void send(LinkId link, Frame frame) = 0;
  // Copies the unsent bytes, so that the buffers which they came in are never read again. A network that
  // copies in send() has nothing to do.
  virtual void copy_backlog(LinkId /*link*/) {}
  // For a while, what arrives on this accepted link is read before the backlog of others.
  virtual void expedite(LinkId /*link*/) {}
  // Drops unsent frames: their bytes are never read again. No callback follows for this link.
  virtual void close(LinkId link) = 0;
  // Ends the accepted links of these tokens, and takes no more from them.
  virtual void revoke(const TokenIds& /*tokens*/) {}
  // A few of the last minute, whichever side connected.
  [[nodiscard]] virtual std::vector<Stranger> strangers() const { return {}; }
  // Called when one is added to those, which is at most a few times a minute.
  std::function<void(const Stranger&)> on_new_stranger;
};

}  // namespace tp
