#include "common/base/result.hpp"

#include <cstdio>
#include <cstdlib>

namespace tp {

void broken_invariant(const char* what) {
  fmt::print(stderr, "tidepool: broken invariant: {}\n", what);
  std::abort();
}

}  // namespace tp
