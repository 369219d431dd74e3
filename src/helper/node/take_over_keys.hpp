// What `tidepool take-over` reads and writes in etcd.
//
//   moved/NUMBER        under the lease of a helper whose folder has moved, and that waits outside the pool
//   taken-over/NUMBER   the operator lets that one in
#pragma once

#include "helper/node/entries.hpp"

namespace tp::keys {

constexpr std::string_view kMoved = "moved/";

inline std::string moved(Incarnation waiter) {
  return fmt::format("{}{:016x}", kMoved, static_cast<uint64_t>(waiter));
}
inline std::string taken_over(std::string_view moved_key) {
  return fmt::format("taken-over/{}", moved_key.substr(kMoved.size()));
}

// As the anchor, it says only which store is the pool's. `nobody` is random, and no helper's.
inline KvTransaction name_store(uint64_t store, Incarnation nobody, Revision replaced) {
  const HelperEntry entry{.identity = {.incarnation = nobody}, .wire_version = kWireVersion, .store = store};
  return {.unchanged = {{anchor(), replaced}}, .puts = {{anchor(), serialize(entry)}}};
}

}  // namespace tp::keys
