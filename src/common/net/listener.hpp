#pragma once

#include "common/net/socket.hpp"

namespace tp::net {

// Accepts connections while the process has descriptors to spare, and hangs up on the rest at once. The last
// of those it has go to holders of the pool's key, so ranks cannot shut out other helpers.
class Listener : public std::enable_shared_from_this<Listener> {
 public:
  using Accepted = std::function<void(Socket, bool admits_users)>;

  // Blocks to look up a host name.
  static Result<Socket> bind(Reactor& reactor, const Address& address);
  // Raises the process's soft limit on descriptors to the hard one.
  static std::shared_ptr<Listener> open(Reactor& reactor, Socket socket, Accepted accepted);

  Listener(Reactor& reactor, Socket socket, Accepted accepted)
      : reactor_(reactor), socket_(std::move(socket)), accepted_(std::move(accepted)) {}

 private:
  Reactor::Work next_batch();
  void accept_batch();

  Reactor& reactor_;
  Socket socket_;
  Accepted accepted_;
};

}  // namespace tp::net
