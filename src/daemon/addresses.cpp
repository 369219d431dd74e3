#include "daemon/addresses.hpp"

#include <algorithm>

#include "pool/host_names.hpp"

namespace tp {
namespace {

struct Parts {
  std::string host;
  uint16_t port = 0;
};

Result<Parts> split(const Address& address) {
  const bool only_digits = !address.empty() && address.find_first_not_of("0123456789") == std::string::npos;
  if (only_digits) return split(":" + address);
  if (address.find(':') == std::string::npos || address.ends_with(']')) return Parts{address};
  if (const std::optional<uint16_t> port = port_of(address))
    return Parts{std::string(host_of(address)), *port};
  return fail(Code::kInvalid, "\"{}\" is not an address of the form host:port", address);
}

bool is_loopback(const Address& seed) { return seed.starts_with("127.") || seed.starts_with("localhost:"); }
bool is_wildcard(const std::string& host) { return host == "0.0.0.0" || host == "[::]"; }

}  // namespace

Result<AddressPlan> plan_addresses(const Address& listen, const Address& advertise,
                                   const std::vector<Address>& seeds, const std::string& host_name) {
  const Result<Parts> inner = split(listen);
  if (!inner) return fail(inner.error());
  const Result<Parts> outer = split(advertise);
  if (!outer) return fail(outer.error());
  if (is_wildcard(outer->host))
    return fail(Code::kInvalid, "others cannot reach a helper at {}", outer->host);

  AddressPlan plan{inner->host, {}, outer->host, outer->port};
  const bool on_loopback = outer->host.empty() && std::ranges::all_of(seeds, is_loopback);
  if (plan.listen_host.empty()) plan.listen_host = on_loopback ? "127.0.0.1" : "0.0.0.0";
  if (plan.advertised_host.empty())
    plan.advertised_host = is_wildcard(plan.listen_host) ? host_name : plan.listen_host;

  if (inner->port != 0 || outer->port != 0) {
    plan.listen_ports = {inner->port != 0 ? inner->port : outer->port};
    return plan;
  }
  for (const Address& seed : seeds) {
    const Result<Parts> parts = split(seed);
    if (parts && same_host(parts->host, plan.advertised_host)) plan.listen_ports.push_back(parts->port);
  }
  plan.listen_ports.push_back(0);
  return plan;
}

}  // namespace tp
