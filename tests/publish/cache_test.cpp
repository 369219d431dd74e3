// What a helper keeps of its records in memory.
#include <gmock/gmock.h>

#include "publish/holder.hpp"
#include "reader/run_writer.hpp"

namespace tp::testing {
namespace {

Task<> load_into(Holdings& holdings, std::vector<HeldRef> records, Loaded& loaded) {
  loaded = co_await holdings.load(std::move(records));
}

TEST(Cache, RecordsThatAreReadBackTakeTheRoomOfTheNewest) {
  Surroundings world;
  const Declaration declaration =
      normalize({{"sim", "0", RunUid{7}}, 0, 1, {{.name = "f", .shape = {3, 5, 10}, .blocks = 8}}}).value();
  RunWriter writer{world.files, declaration};
  FakeNode host{world, 0, "", nullptr};
  constexpr uint64_t kCacheBytes = 16 << 10;
  Holdings holdings{host.node, host.journal, 1024 * kMiB, kCacheBytes};
  std::vector<HeldRef> held;
  for (StepIndex step = 0; step < 64; ++step) {
    held.push_back(holdings.add({writer.record(step, 0, 1)}, [](const Result<>& /*synced*/) {}).front());
    world.scheduler.run_for(100ms);
  }
  const auto cached = std::ranges::count_if(held, [](const HeldRef& one) { return one->cached != nullptr; });
  ASSERT_TRUE(cached > 4 && cached <= 32) << cached;

  Loaded loaded;
  Scope scope;
  scope.spawn(load_into(holdings, {held.end() - cached / 2, held.end()}, loaded));
  world.scheduler.run_for(1s);
  EXPECT_EQ(loaded.records.size(), cached / 2);
  EXPECT_LE(holdings.cached_bytes(), kCacheBytes / 4 * 3);
  EXPECT_FALSE(held[cached - 1]->cached);
  EXPECT_TRUE(held.front()->cached);
  world.scheduler.stop();
}

}  // namespace
}  // namespace tp::testing
