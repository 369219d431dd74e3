#include "daemon/core_binding.hpp"

#include <gtest/gtest.h>

#include <future>
#include <set>

#include "base/machine.hpp"

namespace tp {
namespace {

TEST(CoreBinding, NeedsManyHelpersThatAllHaveWork) {
  EXPECT_TRUE(is_crowded({.helpers = 128, .crowd = 40}, 32));
  EXPECT_FALSE(is_crowded({.helpers = 127, .crowd = 1000}, 32));
  EXPECT_FALSE(is_crowded({.helpers = 1024, .crowd = 39}, 32));
}

TEST(CoreBinding, PlacesGoRoundTheAllowedCores) {
  const unsigned allowed = usable_cores();
  CoreBinding binding;
  std::multiset<int> cores;
  for (size_t place = 0; place < size_t{2} * allowed; ++place) {
    binding.bind(place);
    cores.insert(sched_getcpu());
  }
  binding.bind(std::nullopt);
  for (const int core : cores) EXPECT_EQ(cores.count(core), 2);
  EXPECT_EQ(usable_cores(), allowed);
}

TEST(CoreBinding, MovesThreadsThatAlreadyRun) {
  CoreBinding binding;
  std::promise<void> bound;
  std::future<unsigned> cores = std::async(std::launch::async, [go = bound.get_future()] {
    go.wait();
    return usable_cores();
  });
  binding.bind(1);
  bound.set_value();
  EXPECT_EQ(cores.get(), 1);
  binding.bind(std::nullopt);
}

}  // namespace
}  // namespace tp
