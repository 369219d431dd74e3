// A sender's picture of the pool. A stale view costs balance, never correctness.
#pragma once

#include "common/base/digest.hpp"
#include "common/env/address.hpp"
#include "common/protocol/failures.hpp"

namespace tp {

struct ViewEntry {
  Address address;
  uint32_t domain = 0;  // A hash of its failure domain's name.
  uint32_t life = 0;    // Part of its incarnation.
  MSGPACK_DEFINE(address, domain, life)
};

inline ViewEntry view_entry(Address address, std::string_view domain, uint64_t incarnation = 0) {
  return {std::move(address), static_cast<uint32_t>(checksum(bytes_of(domain))),
          static_cast<uint32_t>(incarnation)};
}

struct View {
  int64_t version = 0;
  std::vector<ViewEntry> helpers;  // The active ones.
  // The active helpers are in more domains than a block has copies. Two copies then never share one.
  bool keeps_apart = false;
  uint32_t failures = 1;  // That the pool is set to bear.
  MSGPACK_DEFINE(version, helpers, keeps_apart, failures)
};

}  // namespace tp
