#include "net/resolver.hpp"

#include <asio/io_context.hpp>
#include <charconv>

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
  const size_t colon = address.rfind(':');
  if (colon != std::string::npos && colon > 0) {
    HostPort parts{address.substr(0, colon)};
    if (parts.host.starts_with('[') && parts.host.ends_with(']')) parts.host = address.substr(1, colon - 2);
    const char* end = address.data() + address.size();
    const auto [stop, error] = std::from_chars(address.data() + colon + 1, end, parts.port);
    if (error == std::errc() && stop == end) return parts;
  }
  return fail(Code::kInvalid, "'{}' is not an address of the form host:port", address);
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
    done(with_port(host.endpoints, port));
  };
  if (reactor_.now() < host.expires) return reactor_.post(std::move(answer));
  host.waiting.emplace_back(std::move(answer));
  if (host.waiting.size() == 1) look_up(parts->host);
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
