// Where a helper listens, and where others are told to find it.
#pragma once

#include <vector>

#include "common/env/network.hpp"
#include "helper/daemon/this_machine.hpp"

namespace tp {

// As the operator gave them. Each may be empty, and the addresses may lack the host or the port.
struct AddressOptions {
  Address listen;
  Address advertise;
  std::string interface;  // A name, or a subnet.
};

struct AddressPlan {
  std::string listen_host;
  std::vector<uint16_t> listen_ports;  // To try in order. 0 is any that is free.
  std::string advertised_host;
  uint16_t advertised_port = 0;  // 0 is the port that it listens on.
};

// By the rules in docs/cluster.md. kInvalid if nothing shows where others would reach the helper.
Result<AddressPlan> plan_addresses(const AddressOptions& options, const std::vector<Address>& seeds,
                                   const NetworkFacts& machine);

}  // namespace tp
