#pragma once

#include "common/net/socket.hpp"

namespace tp::net {

// The unsent bytes of one link, kept as the pieces that they came in.
class Outbox {
 public:
  void push(Buffer piece);
  // Moves everything in `other` to the end of this one.
  void append(Outbox other);
  // Lets go of the buffers that it was given.
  void copy_pieces();
  [[nodiscard]] size_t bytes() const { return bytes_; }

  // Sends about `budget` bytes in one system call. False if the socket took less than it was offered.
  Result<bool> send_some(int socket, size_t budget);
  // Its first pieces, until they have so many bytes.
  [[nodiscard]] Outbox front(size_t bytes) const;
  void drop(size_t size);

 private:
  Buffers pieces_;  // Not a deque, which would cost an idle link 600 bytes.
  size_t first_ = 0;
  size_t bytes_ = 0;
  size_t copied_bytes_ = 0;  // At the front.
};

}  // namespace tp::net
