// What `tidepool take-over` says to each helper.
#pragma once

#include "common/async/rpc.hpp"

namespace tp {

// The store may now lack steps that were published. A helper answers once it has forgotten them.
struct StoreTakenOver {
  static constexpr uint16_t kType = 171;
  using Reply = NoReply;
  MSGPACK_DEFINE()
};

}  // namespace tp
