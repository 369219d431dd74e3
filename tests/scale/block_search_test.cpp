// A report costs a few calls to the store, however many steps wait with blocks of helpers that have gone.
#include <gtest/gtest.h>

#include "common/format/layout.hpp"
#include "counted_job.hpp"

namespace tp::testing {
namespace {

class SearchBehindAGap : public ::testing::Test {
 protected:
  static constexpr StepIndex kSteps = 200;
  static constexpr uint64_t kMembers = 3;
  static constexpr uint64_t kCallsOfAMember = 256;

  struct Status {
    std::map<std::string, double> gauges;
    uint64_t store_calls = 0;
  };

  // All the holders drain, and so store their blocks. Then two other helpers fall silent.
  SearchBehindAGap() {
    jobs.launch({{.ranks = 32, .ranks_on_a_machine = 1}});
    pool.resize(12);
    job().skip_step();
    for (StepIndex step = 1; step <= kSteps; ++step) {
      job().send_step();
      EXPECT_TRUE(pool.run_until([&] { return job().is_idle(); }));
    }
    pool.resize(18);
    pool.drain_oldest(12);
    pool.resize(8);
    const std::vector<Address> helpers = pool.addresses();
    for (const Address& helper : std::span(helpers).last(2))
      pauses.push_back(pool.process_of(helper).pause());
    pool.scheduler.run_for(2min);
  }

  CountedJob& job() { return jobs.jobs.front(); }

  Status ask_for_status() {
    Status status;
    pool.take_costs();
    for (const Address& helper : pool.addresses()) {
      rpc.call(rpc.open(helper), GetHelperReport(), {.patience = 500ms}, [&status](const auto& reply) {
        if (!reply) return;
        for (const auto& [name, value] : reply->gauges) status.gauges[name] += value;
      });
    }
    pool.scheduler.run_for(2s);
    Costs costs = pool.take_costs();
    // An accountant reads the quota of a user with an open run, whether or not anybody searches.
    EXPECT_LE(costs.store_calls["read quota"], 2U);  // Once a second.
    status.store_calls = costs.of_store() - costs.store_calls["read quota"];
    EXPECT_LE(status.store_calls, kMembers * kCallsOfAMember);
    return status;
  }

  Status ask_until_the_search_ends() {
    for (StepIndex asked = 0; asked < kSteps; ++asked) {
      Status status = ask_for_status();
      if (status.gauges["blocks_sought"] == 0) return status;
    }
    ADD_FAILURE() << "the search does not end";
    return {};
  }

  CountedPool pool{3};
  sim::Site site{"operator"};
  sim::Process process{pool.scheduler, site};
  sim::Endpoint network{pool.fabric, process};
  Rpc rpc{process, network};
  CountedJobs jobs{pool};
  std::vector<sim::Undo> pauses;
};

TEST_F(SearchBehindAGap, FindsEveryBlockAndThenRests) {
  EXPECT_GT(ask_for_status().gauges["blocks_sought"], 0);
  Status status = ask_until_the_search_ends();
  EXPECT_EQ(status.gauges["blocks_missing"] + status.gauges["blocks_unchecked"], 0);
  EXPECT_EQ(ask_for_status().store_calls, 0);
}

TEST_F(SearchBehindAGap, MissesTheLastStepsBlocksUntilTheyAreBack) {
  const std::string folder = layout::step_folder(job().declaration().id, kSteps);
  std::map<std::string, Buffer> taken;
  const std::vector<StoreEntry> files = pool.files.list(folder).value();
  for (const StoreEntry& file : files) {
    const std::string key = folder + '/' + file.name;
    taken[key] = pool.files.read(key, 0, file.size).value();
    ASSERT_TRUE(pool.files.remove(key));
  }
  EXPECT_GT(ask_until_the_search_ends().gauges["blocks_missing"], 0);
  EXPECT_LE(ask_for_status().store_calls, kMembers * 2);
  for (const auto& [key, bytes] : taken) ASSERT_TRUE(pool.files.put(key, {bytes}));
  EXPECT_EQ(ask_until_the_search_ends().gauges["blocks_missing"], 0);
}

TEST_F(SearchBehindAGap, MissesNothingWhileTheStoreIsDown) {
  const sim::Undo outage = pool.files.down.impose();
  Status status = ask_for_status();
  EXPECT_LE(status.store_calls, kMembers * 2);
  EXPECT_EQ(status.gauges["blocks_missing"], 0);
  EXPECT_GT(status.gauges["blocks_unchecked"], 0);
}

}  // namespace
}  // namespace tp::testing
