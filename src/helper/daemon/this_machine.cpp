#include "helper/daemon/this_machine.hpp"

#include <ifaddrs.h>
#include <net/if.h>
#include <unistd.h>

#include <asio/io_context.hpp>
#include <asio/ip/udp.hpp>

#include "common/net/resolver.hpp"
#include "helper/setup/folder_place.hpp"

namespace tp {
namespace {

std::vector<NetworkFacts::Interface> list_interfaces() {
  std::vector<NetworkFacts::Interface> found;
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return found;
  for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
    if (one->ifa_addr == nullptr || (one->ifa_flags & IFF_UP) == 0) continue;
    const int family = one->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    net::Endpoint endpoint;
    std::memcpy(endpoint.data(), one->ifa_addr,
                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    found.push_back({one->ifa_name, endpoint.address()});
  }
  freeifaddrs(first);
  return found;
}

std::vector<Ip> addresses_of(const std::string& host) {
  std::vector<Ip> found;
  for (const net::Endpoint& endpoint : net::Resolver::resolve_now(host + ":0").value_or(net::Endpoints()))
    found.push_back(endpoint.address());
  return found;
}

// Connecting a datagram socket sends nothing.
std::optional<Ip> source_toward(const Ip& peer) {
  asio::io_context io;
  asio::ip::udp::socket probe(io);
  asio::error_code error;
  probe.connect({peer, 1}, error);
  return error ? std::nullopt : std::optional(probe.local_endpoint().address());
}

}  // namespace

NetworkFacts network_facts() { return {host_name(), list_interfaces(), addresses_of, source_toward}; }

}  // namespace tp
