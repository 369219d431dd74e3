// When a rank leaves a silent uplink for one of its own.
#include <gtest/gtest.h>

#include "fake/network.hpp"
#include "rank/client/line.hpp"

namespace tp::testing {
namespace {

// A first uplink has kIdleTime to start. This one says nothing for 10 s, and meanwhile has this share of a
// core. Or it wants none.
Duration time_until_left(std::optional<double> share) {
  sim::Scheduler scheduler{1, false};
  sim::Fabric fabric{scheduler};
  sim::Site site{"@machine"};
  sim::Process rank{scheduler, site};
  sim::Process silent{scheduler, site};
  sim::Endpoint to_ranks{fabric, silent, {}, sim::Endpoint::Reach::kLocal};
  sim::Endpoint to_uplink{fabric, rank, {}, sim::Endpoint::Reach::kLocal};
  sim::Endpoint to_pool{fabric, rank, {"user"}};
  const Rpc uplink(silent, to_ranks);
  fabric.listen(site.name, to_ranks);
  const sim::Undo paused = silent.pause();

  const auto if_runnable = [&](int /*id*/) -> std::optional<RunnableProcess> {
    if (!share) return std::nullopt;
    return RunnableProcess{1, 1h + from_seconds(to_seconds(scheduler.now()) * *share)};
  };
  Line line(rank, to_pool, {}, SharedUplink{&to_uplink, site.name, [] {}, if_runnable});
  line.call(Keep(), [](const Result<NoReply>& /*answer*/) {});
  while (!line.falls_back() && scheduler.now() < 10s) scheduler.run_for(10ms);
  scheduler.stop();
  return scheduler.now();
}

TEST(SilentUplink, IsKeptForAsLongAsItWaitsForACore) { EXPECT_EQ(time_until_left(0.01), 10s); }

TEST(SilentUplink, IsLeftIfItIsStopped) { EXPECT_LE(time_until_left(std::nullopt), kIdleTime + kQueueSlack); }

TEST(SilentUplink, IsLeftIfItSpins) { EXPECT_LE(time_until_left(1), 2 * kIdleTime + kQueueSlack); }

}  // namespace
}  // namespace tp::testing
