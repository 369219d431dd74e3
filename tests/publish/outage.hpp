// What the tests of repair share.
#pragma once

#include "publish/holder_pool.hpp"

namespace tp::testing {

constexpr size_t kLarge = 600'000;  // One fills a piece, and several a parcel.
constexpr Duration kWellWithinALease = 2500ms;

// Each test runs with a store that fails, and with one that hangs.
class Outage : public ::testing::TestWithParam<bool> {
 protected:
  static void begin(HolderPool& pool) { GetParam() ? pool.hang_store() : pool.break_store(); }
};

}  // namespace tp::testing
