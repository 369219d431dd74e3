#include "operator/admin/seeds.hpp"

#include <gmock/gmock.h>

namespace tp {
namespace {

TEST(Seeds, KeepLiveOnesAndSpreadOverDomains) {
  PoolStatus status;
  for (int i = 0; i < 128; ++i) {
    const std::string host = fmt::format("host-{}", i / 8);
    status.helpers.push_back({std::to_string(i), fmt::format("{}:{}", host, i % 8), host});
  }
  status.helpers[0].state = HelperState::kSilent;
  const std::vector<Address> seeds =
      choose_seeds({{"0", "host-0:0"}, {"79", "host-9:7"}, {"gone", "gone:1"}}, status);

  EXPECT_EQ(seeds.size(), kSeedCount);
  EXPECT_THAT(seeds, testing::Contains("host-9:7"));
  EXPECT_THAT(seeds, testing::Not(testing::Contains(testing::AnyOf("host-0:0", "gone:1"))));
  for (int host = 0; host < 16; ++host)
    EXPECT_THAT(seeds, testing::Contains(testing::StartsWith(fmt::format("host-{}:", host))).Times(2));
}

TEST(Seeds, AreNotAllInDomainsThatMayFailAtOnce) {
  PoolStatus status{.failures = 2};
  SeedList current;
  for (size_t i = 0; i < 80; ++i) {
    const std::string host = fmt::format("host-{}", i / 16);
    status.helpers.push_back({std::to_string(i), fmt::format("{}:{}", host, i), host});
    if (i < kSeedCount) current[status.helpers.back().id] = status.helpers.back().address;
  }
  EXPECT_EQ(choose_seeds(current, status).back(), "host-2:32");
  status.failures = 1;
  EXPECT_EQ(choose_seeds(current, status).size(), kSeedCount);
}

}  // namespace
}  // namespace tp
