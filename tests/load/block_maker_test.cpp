#include "operator/load/block_maker.hpp"

#include <sys/resource.h>

#include <atomic>

#include "net/real_loop.hpp"

namespace tp::load {
namespace {

int niceness_of_this_thread() { return ::getpriority(PRIO_PROCESS, 0); }

struct NicenessProbe final : FieldSource {
  void fill(const FieldKey& /*key*/, const Box& /*box*/, std::span<std::byte> values) const override {
    std::ranges::fill(values, std::byte{0});
    niceness = niceness_of_this_thread();
  }
  mutable std::atomic<int> niceness = PRIO_MIN;
};

class BlockMakerTest : public RealLoopTest {
 protected:
  int niceness_once_made() {
    EXPECT_TRUE(run_until([&] { return !made.empty(); }));
    return field.niceness;
  }

  Workload workload{.run = "1", .block = {8, 8, 8}};
  NicenessProbe field;
  Inbox<MadeBlock> made{*loop};
  std::unique_ptr<Workers> workers = loop->workers();
  Scoreboard board{};
  BlockMaker maker{workload, field, *workers, false, board};
};

TEST_F(BlockMakerTest, ABlockThatIsDueLaterYieldsToTheLoop) {
  maker.make({}, 1, made);
  EXPECT_EQ(niceness_once_made(), std::min(niceness_of_this_thread() + 10, PRIO_MAX - 1));
}

TEST_F(BlockMakerTest, WithoutAPeriodBlocksDoNotYield) {
  workload.period_s = 0;
  maker.make({}, 1, made);
  EXPECT_EQ(niceness_once_made(), niceness_of_this_thread());
}

TEST_F(BlockMakerTest, ABlockThatIsNeededNowDoesNotYield) {
  maker.make_again({}, 0, 1, made);
  EXPECT_EQ(niceness_once_made(), niceness_of_this_thread());
}

}  // namespace
}  // namespace tp::load
