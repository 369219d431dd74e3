// A store proves that it has got the bytes that are in memory, but those may have changed since their owner
// checked them. While this exists, the stores repeat that check for this thread's writes of them: once the
// medium's copy is fixed, and before it is visible.
#pragma once

#include <functional>

#include "common/base/buffer.hpp"

namespace tp {

class ContentsCheck {
 public:
  ContentsCheck(const Buffers& contents, std::function<bool()> is_intact);
  ContentsCheck(const ContentsCheck&) = delete;
  ContentsCheck& operator=(const ContentsCheck&) = delete;
  ~ContentsCheck();

  // True for contents that have no check.
  static bool passes(const Buffers& contents);

 private:
  const Buffers& contents_;
  std::function<bool()> is_intact_;
};

}  // namespace tp
