// Where a helper listens, and where others are told to find it.
#pragma once

#include <vector>

#include "env/network.hpp"

namespace tp {

struct AddressPlan {
  std::string listen_host;
  std::vector<uint16_t> listen_ports;  // To try in order. 0 is any that is free.
  std::string advertised_host;
  uint16_t advertised_port = 0;  // 0 is the port that it listens on.
};

// `listen` and `advertise` may lack the host, the port or both. With no port, a helper takes one that the
// seeds give for its host, if one is free. With no host, it stays on loopback if all seeds are there.
Result<AddressPlan> plan_addresses(const Address& listen, const Address& advertise,
                                   const std::vector<Address>& seeds, const std::string& host_name);

}  // namespace tp
