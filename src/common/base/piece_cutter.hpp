#pragma once

#include <algorithm>

#include "common/base/buffer.hpp"

namespace tp {

// Cuts the concatenation of some pieces anew, from its start, without copying. They must outlive it.
class PieceCutter {
 public:
  explicit PieceCutter(const Buffers& pieces) : piece_(pieces.begin()) {}

  // Appends the next `size` bytes, which must be there.
  void take(size_t size, Buffers& into) {
    for (; size > 0; size -= into.back().size()) {
      for (; used_ == piece_->size(); used_ = 0) ++piece_;
      into.push_back(piece_->slice(used_, std::min(size, piece_->size() - used_)));
      used_ += into.back().size();
    }
  }

 private:
  Buffers::const_iterator piece_;
  size_t used_ = 0;
};

}  // namespace tp
