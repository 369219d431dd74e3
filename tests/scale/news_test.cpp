// Only a few helpers keep news, and one reads the store for a run's writers. Any helper still answers.
#include <gtest/gtest.h>

#include "common/format/layout.hpp"
#include "common/protocol/check.hpp"
#include "counted_job.hpp"

namespace tp::testing {
namespace {

class News : public ::testing::Test {
 protected:
  News() { jobs.launch({{.ranks = 2}}); }

  template <class Request>
  Result<typename Request::Reply> ask(const Address& helper, const Request& request) {
    std::optional<Result<typename Request::Reply>> answer;
    rpc.call(rpc.open(helper), request, {.patience = 2s}, [&answer](const auto& reply) { answer = reply; });
    EXPECT_TRUE(pool.run_until([&] { return answer.has_value(); }));
    return answer.value();
  }

  void finish() {
    jobs.send_step();
    jobs.finish();
    pool.scheduler.run_for(3s);
  }

  void expect_news_without_the_store(const Address& helper) {
    const sim::Undo outage = pool.files.down.impose();
    const RunProgress progress = ask(helper, CheckRun{run(), {.last = 0}}).value_or(RunProgress());
    EXPECT_EQ(progress.state, RunProgress::State::kFinished);
    EXPECT_EQ(progress.end, 1);
  }

  void remove_folder(const std::string& folder) {
    const std::vector<StoreEntry> entries = pool.files.list(folder).value();
    for (const StoreEntry& entry : entries) remove_folder(folder + '/' + entry.name);
    ASSERT_TRUE(pool.files.remove(folder));
  }

  [[nodiscard]] const RunId& run() const { return jobs.jobs.front().declaration().id; }

  CountedPool pool{12};
  sim::Site site{"asker"};
  sim::Process process{pool.scheduler, site};
  sim::Endpoint network{pool.fabric, process, {"user"}};
  Rpc rpc{process, network};
  CountedJobs jobs{pool};
};

TEST_F(News, ReachesEveryHelperWhileAnElderIsPaused) {
  finish();
  const std::vector<Address> helpers = pool.addresses();
  const sim::Undo paused = pool.process_of(helpers.front()).pause();
  for (const Address& helper : std::span(helpers).subspan(1)) expect_news_without_the_store(helper);
}

TEST_F(News, OutlastsADrainOfAllWhoHadIt) {
  finish();
  for (int round = 0; round < 3; ++round) {
    pool.resize(24);
    pool.drain_oldest(12);
  }
  for (const Address& helper : pool.addresses()) expect_news_without_the_store(helper);
}

TEST_F(News, OutlastsTheDeathOfAllEldersAtOnce) {
  finish();
  pool.resize(40);
  pool.kill_oldest(5);
  pool.scheduler.run_for(10s);  // Their leases end.
  for (const Address& helper : pool.addresses()) expect_news_without_the_store(helper);
}

TEST_F(News, ARemovedRunIsSeenToBeGoneWhicheverHelperIsPaused) {
  const CheckRun check{.run = run(), .look_in_store = true};
  const std::vector<Address> helpers = pool.addresses();
  EXPECT_EQ(ask(helpers.front(), check).value().state, RunProgress::State::kOpen);
  remove_folder(layout::run_folder(run()));
  for (const Address& other : std::span(helpers).subspan(1)) {
    const sim::Undo paused = pool.process_of(other).pause();
    EXPECT_EQ(ask(helpers.front(), check).value().state, RunProgress::State::kRemoved);
  }
}

TEST(SlotSets, CrossTheWireWholeAndBounded) {
  SlotSet set;
  for (Slot slot = 0; slot < kMaxBlocksPerStep; ++slot) {
    if (slot != 70'000) set.insert(slot);
  }
  const std::string bytes = serialize(set);
  EXPECT_LT(bytes.size(), 50);
  const SlotSet read = deserialize<SlotSet>(bytes_of(bytes)).value();
  EXPECT_EQ(read.size(), kMaxBlocksPerStep - 1);
  EXPECT_FALSE(read.contains(70'000));
  const std::string endless = serialize(std::vector<std::pair<uint64_t, uint32_t>>{{1, UINT32_MAX}});
  EXPECT_FALSE(deserialize<SlotSet>(bytes_of(endless)));
}

}  // namespace
}  // namespace tp::testing
