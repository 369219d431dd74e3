// When a rank leaves a silent uplink for one of its own.
#include <gtest/gtest.h>

#include "counted_job.hpp"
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

  const auto look = [&](bool /*has_started*/) {
    if (!share) return ProcessState();
    return ProcessState{.is_runnable = true,
                        .cpu_time = 1h + from_seconds(to_seconds(scheduler.now()) * *share)};
  };
  Line line(rank, to_pool, {}, SharedUplink{&to_uplink, [&] { return site.name; }, look});
  line.call(Keep(), [](const Result<NoReply>& /*answer*/) {});
  while (!line.falls_back() && scheduler.now() < 10s) scheduler.run_for(10ms);
  scheduler.stop();
  return scheduler.now();
}

TEST(SilentUplink, IsKeptForAsLongAsItWaitsForACore) { EXPECT_EQ(time_until_left(0.01), 10s); }

TEST(SilentUplink, IsLeftIfItIsStopped) { EXPECT_LE(time_until_left(std::nullopt), kIdleTime + kQueueSlack); }

TEST(SilentUplink, IsLeftIfItSpins) { EXPECT_LE(time_until_left(1), 2 * kIdleTime + kQueueSlack); }

TEST(CrowdedUplink, BeatsNoMoreRanksThanASmallOne) {
  constexpr uint32_t kRanks = 5 * kRanksOfABeat;
  constexpr int kBeats = 15;
  CountedPool pool(8);
  CountedJobs jobs(pool);
  jobs.launch({{.ranks = kRanks, .ranks_on_a_machine = kRanks}});
  std::map<uint16_t, size_t> messages;
  pool.fabric.on_local.emplace_back(
      [&](const sim::Site& /*from*/, const Frame& frame) { ++messages[frame.type]; });
  std::list<sim::Undo> pauses;
  for (const Address& helper : pool.addresses()) pauses.push_back(pool.process_of(helper).pause());
  pool.scheduler.after(kBeats * kBeat, [&] {
    EXPECT_LE(messages[Beat::kType], kBeats * kRanksOfABeat);
    pauses.clear();
  });
  jobs.send_step();
  EXPECT_GE(messages[Commit::kType], kRanks);
}

}  // namespace
}  // namespace tp::testing
