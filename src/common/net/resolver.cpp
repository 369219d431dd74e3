#include "common/net/resolver.hpp"

#include <asio/io_context.hpp>

namespace tp::net {
namespace {

using Lookup = asio::ip::tcp::resolver;

constexpr Duration kRememberFound = 10s;
constexpr Duration kRememberMissing = 1s;

struct HostPort {
  std::string host;
  uint16_t port = 0;
};

Result<HostPort> split(const Address& address) {
  std::string_view host = host_of(address);
  const std::optional<uint16_t> port = port_of(address);
  if (host.empty() || !port)
    return fail(Code::kInvalid, "'{}' is not an address of the form host:port", address);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return HostPort{std::string(host), *port};
}

// Blocks.
Result<Endpoints> endpoints_of(const std::string& name) {
  asio::io_context io;
  asio::error_code error;
  const Lookup::results_type found = Lookup(io).resolve(name, "0", Lookup::numeric_service, error);
  if (error) return fail(Code::kUnavailable, "cannot resolve '{}': {}", name, error.message());
  return Endpoints(found.begin(), found.end());
}

Result<Endpoints> with_port(Result<Endpoints> endpoints, uint16_t port) {
  if (endpoints) {
    for (Endpoint& endpoint : *endpoints) endpoint.port(port);
  }
  return endpoints;
}

}  // namespace

void Resolver::resolve(const Address& address, Done done) {
  const Result<HostPort> parts = split(address);
  if (!parts) return reactor_.post([done = std::move(done), error = parts.error()] { done(fail(error)); });
  asio::error_code is_name;
  const Endpoint numeric(asio::ip::make_address(parts->host, is_name), parts->port);
  if (!is_name) return reactor_.post([done = std::move(done), numeric] { done(Endpoints{numeric}); });

  Host& host = hosts_[parts->host];
  auto answer = [&host, done = std::move(done), port = parts->port] {
    const auto is_preferred = [&](const Endpoint& one) { return one.address() == host.preferred; };
    if (host.endpoints) std::stable_partition(host.endpoints->begin(), host.endpoints->end(), is_preferred);
    done(with_port(host.endpoints, port));
  };
  if (reactor_.now() < host.expires) return reactor_.post(std::move(answer));
  host.waiting.emplace_back(std::move(answer));
  if (host.waiting.size() == 1) look_up(parts->host);
}

void Resolver::prefer(const Address& address, const Endpoint& endpoint) {
  hosts_[std::string(host_of(address))].preferred = endpoint.address();
}

void Resolver::look_up(const std::string& name) {
  crew_.add([this, name] {
    reactor_.post([this, name, found = endpoints_of(name)] {
      Host& host = hosts_[name];
      host.endpoints = found;
      host.expires = reactor_.now() + (found ? kRememberFound : kRememberMissing);
      for (auto& answer : std::exchange(host.waiting, {})) reactor_.post(std::move(answer));
    });
  });
}

Result<Endpoints> Resolver::resolve_now(const Address& address) {
  const Result<HostPort> parts = split(address);
  if (!parts) return fail(parts.error());
  return with_port(endpoints_of(parts->host), parts->port);
}

}  // namespace tp::net
