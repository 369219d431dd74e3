#pragma once

#include "common/base/buffer.hpp"

struct XXH3_state_s;

namespace tp {

// The checksum() of bytes that come a piece at a time.
class RunningChecksum {
 public:
  RunningChecksum();

  void add(ByteSpan bytes);
  // Of what has been added since the last call.
  uint64_t finish();

 private:
  std::shared_ptr<XXH3_state_s> state_;
};

}  // namespace tp
