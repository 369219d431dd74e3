#include "helper/daemon/addresses.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <asio/ip/network_v4.hpp>
#include <asio/ip/network_v6.hpp>
#include <map>

#include "common/pool/host_names.hpp"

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

bool is_loopback(const Parts& seed) {
  return seed.host.starts_with("127.") || seed.host == "localhost" || seed.host == "[::1]";
}
bool is_wildcard(const std::string& host) { return host == "0.0.0.0" || host == "[::]"; }
// Such an address means nothing without the name that the other machine has for the link.
bool is_link_local(const Ip& address) { return address.is_v6() && address.to_v6().is_link_local(); }

std::string as_host(const Ip& address) {
  return address.is_v6() ? fmt::format("[{}]", address.to_string()) : address.to_string();
}

// False too if `subnet` is none.
bool is_in_subnet(const Ip& address, const std::string& subnet) {
  asio::error_code is_none;
  const auto is_in = [&]<class Subnet>(const Subnet& parsed, const auto& own) {
    return !is_none && Subnet(own, parsed.prefix_length()).canonical() == parsed.canonical();
  };
  return address.is_v4() ? is_in(asio::ip::make_network_v4(subnet, is_none), address.to_v4())
                         : is_in(asio::ip::make_network_v6(subnet, is_none), address.to_v6());
}

Result<std::string> host_on(const std::string& interface, const NetworkFacts& machine) {
  std::optional<Ip> chosen;
  std::vector<std::string> all;
  for (const auto& [name, address] : machine.interfaces) {
    if (is_link_local(address)) continue;
    all.push_back(fmt::format("{} ({})", name, address.to_string()));
    const bool matches = name == interface || is_in_subnet(address, interface);
    if (matches && (!chosen || (chosen->is_v6() && address.is_v4()))) chosen = address;
  }
  if (chosen) return as_host(*chosen);
  return fail(
      Code::kInvalid,
      "\"{}\" is neither an interface nor a subnet, such as 10.2.0.0/16, in which this machine has an "
      "address. It has {}",
      interface, fmt::join(all, ", "));
}

// Where this machine stands among the seeds. Looks each host up at most once, and only if that is needed.
class Bearings {
 public:
  Bearings(const std::vector<Address>& seeds, const NetworkFacts& machine) : machine_(machine) {
    for (const Address& seed : seeds) seeds_.push_back(split(seed).value_or(Parts()));
  }

  [[nodiscard]] bool all_on_loopback() const { return std::ranges::all_of(seeds_, is_loopback); }

  // The name that a seed gives this machine, or else its address on the way to the seeds.
  Result<std::string> own_host() {
    if (all_on_loopback())
      return seeds_.empty() || seeds_.front().host == "localhost" ? "127.0.0.1" : seeds_.front().host;
    for (const Parts& seed : seeds_) {
      if (!is_loopback(seed) && is_here(seed.host)) return seed.host;
    }
    const std::string& name = machine_.host_name;
    const std::vector<Ip> sources = sources_toward_seeds();
    if (std::ranges::find_first_of(sources, resolved(name)) != sources.end()) return name;
    if (!sources.empty()) return as_host(sources.front());
    if (std::ranges::any_of(resolved(name), [&](const Ip& one) { return !one.is_loopback() && is_own(one); }))
      return name;
    return fail(
        Code::kInvalid,
        "cannot tell where others would reach this helper: no seed is this machine or has a route from "
        "it, and its name \"{}\" leads to none of its networks. Give --interface or --advertise",
        name);
  }

  // One that takes connections to `advertised`, and to the seeds that are this machine.
  std::string wildcard(const std::string& advertised) {
    const auto needs_v6 = [&](const std::string& host) {
      return host != "localhost" &&
             std::ranges::any_of(resolved(host), [&](const Ip& one) { return one.is_v6() && is_own(one); });
    };
    return needs_v6(advertised) || std::ranges::any_of(seeds_, needs_v6, &Parts::host) ? "[::]" : "0.0.0.0";
  }

  std::vector<uint16_t> seed_ports(const AddressPlan& plan) {
    std::vector<uint16_t> ports;
    for (const Parts& seed : seeds_) {
      if (same_host(seed.host, plan.advertised_host) || leads_to(seed.host, plan.listen_host))
        ports.push_back(seed.port);
    }
    return ports;
  }

 private:
  const std::vector<Ip>& resolved(const std::string& host) {
    const auto [place, is_new] = resolved_.try_emplace(host);
    if (is_new) place->second = machine_.resolve(host);
    return place->second;
  }

  // In the order of the seeds, but IPv4 first.
  std::vector<Ip> sources_toward_seeds() {
    std::vector<Ip> sources;
    for (const Parts& seed : seeds_) {
      for (const Ip& peer : resolved(seed.host)) {
        const std::optional<Ip> source = machine_.source_for(peer);
        if (source && !source->is_loopback() && !is_link_local(*source)) sources.push_back(*source);
      }
    }
    std::stable_partition(sources.begin(), sources.end(), [](const Ip& one) { return one.is_v4(); });
    return sources;
  }

  // Debian gives a machine's own name the address 127.0.1.1.
  [[nodiscard]] bool is_own(const Ip& address) const {
    return (address.is_v4() && address.is_loopback()) ||
           std::ranges::count(machine_.interfaces, address, &NetworkFacts::Interface::address) > 0;
  }

  bool is_here(const std::string& host) {
    return std::ranges::any_of(resolved(host), [&](const Ip& one) { return is_own(one); });
  }

  bool leads_to(const std::string& host, const std::string& listening) {
    if (is_wildcard(listening)) return is_here(host);
    return std::ranges::find_first_of(resolved(host), resolved(listening)) != resolved(host).end();
  }

  const NetworkFacts& machine_;
  std::vector<Parts> seeds_;
  std::map<std::string, std::vector<Ip>> resolved_;
};

}  // namespace

Result<AddressPlan> plan_addresses(const AddressOptions& options, const std::vector<Address>& seeds,
                                   const NetworkFacts& machine) {
  const Result<Parts> inner = split(options.listen);
  if (!inner) return fail(inner.error());
  const Result<Parts> outer = split(options.advertise);
  if (!outer) return fail(outer.error());
  if (is_wildcard(outer->host))
    return fail(Code::kInvalid, "others cannot reach a helper at {}", outer->host);

  Bearings bearings(seeds, machine);
  Result<std::string> host = outer->host.empty() && !is_wildcard(inner->host) ? inner->host : outer->host;
  const bool is_given = !host->empty() || !options.interface.empty();
  if (!host->empty() && !options.interface.empty())
    return fail(Code::kInvalid, "--interface chooses the host, so give --listen and --advertise only a port");
  if (host->empty()) host = is_given ? host_on(options.interface, machine) : bearings.own_host();
  if (!host) return fail(host.error());

  AddressPlan plan{inner->host, {}, *host, outer->port};
  if (plan.listen_host.empty())
    plan.listen_host = !is_given && bearings.all_on_loopback() ? *host : bearings.wildcard(*host);
  const uint16_t port = inner->port != 0 ? inner->port : outer->port;
  if (port == 0) plan.listen_ports = bearings.seed_ports(plan);
  plan.listen_ports.push_back(port);
  return plan;
}

}  // namespace tp
