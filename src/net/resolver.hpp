// From "host:port" to socket addresses.
#pragma once

#include <asio/ip/tcp.hpp>
#include <map>

#include "net/reactor.hpp"

namespace tp::net {

using Endpoint = asio::ip::tcp::endpoint;
using Endpoints = std::vector<Endpoint>;

// Looks names up on Asio's thread, and remembers them briefly: thousands of ranks ask for the same few.
class Resolver {
 public:
  using Done = std::function<void(Result<Endpoints>)>;
  explicit Resolver(Reactor& reactor) : reactor_(reactor), lookup_(reactor.io()) {}

  // Calls `done` on a later turn, with at least one endpoint or an error.
  void resolve(const Address& address, Done done);
  // Blocks.
  Result<Endpoints> resolve_now(const Address& address);

 private:
  struct Host {
    Result<Endpoints> endpoints;  // Without ports.
    Instant expires;
    std::vector<std::function<void()>> waiting;
  };
  void look_up(const std::string& name);

  Reactor& reactor_;
  asio::ip::tcp::resolver lookup_;
  std::map<std::string, Host> hosts_;
};

}  // namespace tp::net
