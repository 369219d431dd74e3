// What a helper finds out about its machine's networks.
#pragma once

#include <asio/ip/address.hpp>
#include <functional>
#include <optional>
#include <vector>

namespace tp {

using Ip = asio::ip::address;

struct NetworkFacts {
  struct Interface {
    std::string name;
    Ip address;
  };

  std::string host_name;
  std::vector<Interface> interfaces;  // One for each address of each that is up.
  // Empty if the host is unknown.
  std::function<std::vector<Ip>(const std::string& host)> resolve;
  // The address from which this machine reaches that one, if it has a route.
  std::function<std::optional<Ip>(const Ip& peer)> source_for;
};

NetworkFacts network_facts();

}  // namespace tp
