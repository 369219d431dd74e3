// Each test gives a pool or a job ten times its size, and finds that a cost has not grown with it.
#include <gtest/gtest.h>

#include "common/protocol/check.hpp"
#include "counted_job.hpp"
#include "helper/core/accountant.hpp"
#include "helper/hold/messages.hpp"
#include "helper/ledger/messages.hpp"
#include "helper/relay/messages.hpp"

namespace tp::testing {
namespace {

struct CostsOfJobs {
  Costs launch;
  Costs step;
  Costs rest;
  Costs finish;
};

CostsOfJobs costs_of(size_t helpers, const std::vector<JobShape>& shapes) {
  CountedPool pool(helpers);
  CountedJobs jobs(pool);
  CostsOfJobs costs;
  jobs.launch(shapes);
  costs.launch = pool.take_costs();
  jobs.send_step();
  costs.step = pool.take_costs();
  pool.scheduler.run_for(20s);
  costs.rest = pool.take_costs();
  jobs.finish();
  costs.finish = pool.take_costs();
  return costs;
}

// Every helper keeps a copy of etcd, and asks about each user, however many runs they have.
uint64_t for_the_runs(const Costs& costs) {
  return costs.total().requests - costs.of<GetChanges>().requests - costs.of<ReportUsers>().requests;
}

TEST(Counts, ARunCostsNoMoreMessagesInALargerPool) {
  const std::vector<JobShape> shapes{{32, 8, 1s}, {32, 8, 1s}};
  const CostsOfJobs small = costs_of(16, shapes);
  const CostsOfJobs large = costs_of(160, shapes);
  for (const auto phase :
       {&CostsOfJobs::launch, &CostsOfJobs::step, &CostsOfJobs::rest, &CostsOfJobs::finish}) {
    EXPECT_LE(for_the_runs(large.*phase), for_the_runs(small.*phase) * 3 / 2);
    EXPECT_LE((large.*phase).of_store(), (small.*phase).of_store() * 3 / 2);
  }
}

TEST(Counts, AHelperAtRestAsksItsRelaysNoMoreOftenWithMoreRuns) {
  const Costs few = costs_of(24, {2, JobShape()}).rest;
  const Costs many = costs_of(24, {20, JobShape()}).rest;
  EXPECT_GT(few.of<GetChanges>().bytes, 0);
  EXPECT_LE(many.of<GetChanges>().bytes, few.of<GetChanges>().bytes * 3 / 2);
}

TEST(Counts, AHelperAsksAboutAUserNoMoreOftenWithMoreRuns) {
  const Costs few = costs_of(24, {2, JobShape()}).launch;
  const Costs many = costs_of(24, {20, JobShape()}).launch;
  EXPECT_GT(few.of<ReportUsers>().requests, 0);
  EXPECT_LE(many.of<ReportUsers>().requests, few.of<ReportUsers>().requests * 3 / 2);
}

TEST(Counts, AHelperAsksAboutAUserAtMostTwiceInAPhaseWhateverThePoolAndItsRuns) {
  for (const auto& [helpers, runs] : {std::pair<size_t, size_t>{16, 2}, {16, 20}, {160, 20}}) {
    const CostsOfJobs costs = costs_of(helpers, {runs, JobShape()});
    for (const Costs* phase : {&costs.launch, &costs.step, &costs.rest, &costs.finish}) {
      EXPECT_LE(phase->of<ReportUsers>().requests, 2 * helpers) << runs << " runs";
      EXPECT_LE(phase->of<ReportUsers>().bytes, 128 * helpers) << runs << " runs";
    }
  }
}

// All of these go to the one accountant.
TEST(Counts, UsersWhoStartTogetherShareAHelpersReports) {
  constexpr size_t kHelpers = 512;
  std::vector<JobShape> shapes(40, {.ranks = 64, .ranks_on_a_machine = 8, .start_spread = 1s});
  for (size_t i = 0; i < shapes.size(); ++i) shapes[i].user = fmt::format("user{}", i);
  const CostsOfJobs costs = costs_of(kHelpers, shapes);
  for (const Costs* phase : {&costs.launch, &costs.step, &costs.rest, &costs.finish})
    EXPECT_LE(phase->of<ReportUsers>().requests, 4 * kHelpers);
}

TEST(Counts, MoreRanksAskNoMoreOfTheStore) {
  const CostsOfJobs small = costs_of(16, {{.ranks = 200, .start_spread = 2s}});
  const CostsOfJobs large = costs_of(16, {{.ranks = 2000, .start_spread = 2s}});
  EXPECT_LE(large.launch.of_store(), small.launch.of_store() * 3 / 2);
  EXPECT_LE(large.finish.of_store(), small.finish.of_store() * 3 / 2);
  // Nor is each told more.
  EXPECT_LE(large.launch.of<CheckRun>().bytes, small.launch.of<CheckRun>().bytes * 12);
}

TEST(Counts, AMachineGetsTheViewOnceAndAsksEachHolderOnce) {
  const CostsOfJobs few = costs_of(64, {{.ranks = 12, .start_spread = 3s}});
  const CostsOfJobs many = costs_of(64, {{.ranks = 120, .start_spread = 3s}});
  constexpr uint64_t kBytesOfAnOpen = 200;
  EXPECT_LE(many.launch.of<Open>().bytes, few.launch.of<Open>().bytes + 108 * kBytesOfAnOpen);
  EXPECT_GT(few.step.of<AreYouThere>().requests, 0);
  EXPECT_LE(many.step.of<AreYouThere>().requests, few.step.of<AreYouThere>().requests * 2);
}

TEST(Counts, WhenEveryHelperIsSlowNoVoteIsAskedForTwice) {
  constexpr uint32_t kMachines = 20;
  CountedPool pool(16);
  CountedJobs jobs(pool);
  jobs.launch({{.ranks = kMachines, .ranks_on_a_machine = 1}});
  for (const Address& helper : pool.addresses()) pool.process_of(helper).site.link_delay = 65ms;
  jobs.send_step();
  const Costs costs = pool.take_costs();
  EXPECT_EQ(costs.of<PrepareBlocks>().requests, kMachines);
  EXPECT_EQ(costs.of<CommitBlocks>().requests, kMachines);
}

TEST(Counts, ACrowdsPreparesReachTheMembersAFewAtATime) {
  constexpr uint32_t kMachines = 200;
  constexpr Duration kDelay = 5ms;
  CountedPool pool(4);
  CountedJobs jobs(pool);
  jobs.launch({{.ranks = kMachines, .ranks_on_a_machine = 1}});
  for (const Address& helper : pool.addresses()) pool.process_of(helper).site.link_delay = kDelay;
  uint64_t most = 0;
  for (jobs.jobs.front().send_step(); !jobs.jobs.front().is_idle();) {
    pool.scheduler.run_for(4 * kDelay);  // A round trip between helpers.
    most = std::max(most, pool.take_costs().of<Prepare>().requests);
  }
  EXPECT_GT(most, 0);
  EXPECT_LE(most, kMachines / 3);
}

TEST(Counts, HelpersThatAreAskedForTheSameVotesDoNotOutbidEachOther) {
  constexpr uint32_t kMachines = 20;
  CountedPool pool(16);
  CountedJobs jobs(pool);
  jobs.launch({{.ranks = 4 * kMachines, .ranks_on_a_machine = 4}});
  for (const Address& helper : pool.addresses()) pool.process_of(helper).site.link_delay = 65ms;
  jobs.send_step();
  EXPECT_EQ(pool.count_of("ballot_outbid"), 0);
}

}  // namespace
}  // namespace tp::testing
