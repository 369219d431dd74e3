// From "host:port" to socket addresses.
#pragma once

#include <asio/ip/tcp.hpp>
#include <map>

#include "common/base/crew.hpp"
#include "common/net/reactor.hpp"

namespace tp::net {

using Endpoint = asio::ip::tcp::endpoint;
using Endpoints = std::vector<Endpoint>;

// Looks names up on a thread of its own, and remembers them briefly: thousands of ranks ask for the same few.
class Resolver {
 public:
  using Done = std::function<void(Result<Endpoints>)>;
  explicit Resolver(Reactor& reactor) : reactor_(reactor) {}

  // Calls `done` on a later turn, with at least one endpoint or an error.
  void resolve(const Address& address, Done done);
  // Puts this one first from now on, among the endpoints of that host.
  void prefer(const Address& address, const Endpoint& endpoint);
  // Blocks.
  static Result<Endpoints> resolve_now(const Address& address);
  // Waits for the lookup in progress. No other will start.
  void stop() { crew_.stop(); }

 private:
  struct Host {
    Result<Endpoints> endpoints;  // Without ports.
    asio::ip::address preferred;
    Instant expires;
    std::vector<std::function<void()>> waiting;
  };
  void look_up(const std::string& name);

  Reactor& reactor_;
  std::map<std::string, Host> hosts_;
  Crew crew_{"tp-lookup", 1};
};

}  // namespace tp::net
