#include "operator/scaling/policy.hpp"

#include <gmock/gmock.h>

#include <random>

namespace tp::scaling {
namespace {

struct Job {
  int start = 0;
  int end = 0;
  int period = 30;
  double work = 16;  // Helper-seconds in each burst: 2,000 blocks of 8 MB at 1 GB/s.
};

struct Outcome {
  std::vector<int> sizes;   // In each second.
  std::vector<int> stalls;  // The longest of a burst that ended in that second.

  [[nodiscard]] int changes(int from, int to) const {
    int count = 0;
    for (int second = from + 1; second < to; ++second) count += sizes[second] != sizes[second - 1] ? 1 : 0;
    return count;
  }
  [[nodiscard]] int worst_stall(int from) const {
    return *std::max_element(stalls.begin() + from, stalls.end());
  }
};

// A pool that serves bursts in order, second by second. Their cost varies by a tenth either way.
class Model {
 public:
  std::vector<Job> jobs;
  Limits limits{4, 512};
  int outage_start = 0;
  int outage_end = 0;

  Outcome run(int seconds) {
    Policy policy(limits, limits.least);
    std::mt19937 random(1);
    Outcome outcome;
    for (int now = 0, size = limits.least; now < seconds; ++now) {
      for (size_t i = 0; i < jobs.size(); ++i) {
        const Job& job = jobs[i];
        if (now < job.start || now >= job.end || (now - job.start) % job.period != 0) continue;
        queue_.push_back({i, now, job.work * std::uniform_real_distribution(0.9, 1.1)(random)});
      }
      Load load{.interval = 1s, .queued = true, .store_trouble = now >= outage_start && now < outage_end};
      outcome.stalls.push_back(serve(now, load.store_trouble ? 0 : size, load));
      size = outcome.sizes.emplace_back(policy.advance(load));
    }
    return outcome;
  }

 private:
  struct Burst {
    size_t job;
    int due;
    double left;
  };

  int serve(int now, double capacity, Load& load) {
    int stall = 0;
    while (capacity > 0 && !queue_.empty()) {
      Burst& burst = queue_.front();
      const double done = std::min(capacity, burst.left);
      RunLoad& run = load.runs[{std::to_string(burst.job), "0"}];
      run.work_seconds += done;
      run.age_seconds = now + 1 - std::max(burst.due, free_since_[burst.job]);
      capacity -= done;
      if (burst.left -= done; burst.left > 0) break;
      stall = std::max(stall, now + 1 - burst.due);
      free_since_[burst.job] = now;
      queue_.pop_front();
    }
    return stall;
  }

  std::deque<Burst> queue_;
  std::map<size_t, int> free_since_;  // A job's ranks offer a burst only once the last is saved.
};

Model aligned(size_t simulations, int end) {
  Model model;
  model.jobs.assign(simulations, {.end = end});
  return model;
}

TEST(Policy, AnAlignedBurstIsMetFromTheSecondOnAndThenTheSizeRests) {
  const Outcome outcome = aligned(40, 3000).run(3000);
  EXPECT_LE(outcome.worst_stall(30), 2);
  EXPECT_THAT(outcome.sizes.back(), testing::AllOf(testing::Ge(320), testing::Le(420)));
  EXPECT_LE(outcome.changes(30, 3000), 1);
}

TEST(Policy, TheSameLoadSpreadOverThePeriodNeedsFarFewerHelpers) {
  Model model;
  for (int i = 0; i < 40; ++i) model.jobs.push_back({.start = i * 3 / 4, .end = 3000});
  const Outcome outcome = model.run(3000);
  EXPECT_THAT(outcome.sizes.back(), testing::AllOf(testing::Ge(35), testing::Le(48)));
  EXPECT_LE(outcome.worst_stall(120), 2);
  EXPECT_TRUE(std::ranges::is_sorted(outcome.sizes));
}

TEST(Policy, ItRisesAsJobsStartAndFallsAsTheyFinish) {
  Model model;
  for (int i = 0; i < 10; ++i) model.jobs.push_back({.start = 300 * i, .end = 3600 + 300 * i});
  const std::vector<int> sizes = model.run(6600).sizes;
  EXPECT_TRUE(std::is_sorted(sizes.begin(), sizes.begin() + 3600));
  EXPECT_TRUE(std::is_sorted(sizes.begin() + 3600, sizes.end(), std::greater()));
  EXPECT_GE(sizes[3500], 80);
  EXPECT_LE(sizes[5400], 70);
  EXPECT_EQ(sizes[6300 + 125], 4);
}

TEST(Policy, APeriodLongerThanTheHoldIsLearnt) {
  Model model;
  model.jobs = {{.end = 6000, .period = 600, .work = 100}};
  const Outcome outcome = model.run(8000);
  EXPECT_EQ(outcome.sizes[599], 4);
  EXPECT_GE(*std::min_element(outcome.sizes.begin() + 630, outcome.sizes.begin() + 6000), 45);
  EXPECT_LE(outcome.changes(630, 6000), 1);
  EXPECT_EQ(outcome.sizes.back(), 4);
}

TEST(Policy, AStoreOutageAndItsBacklogChangeNothing) {
  Model model = aligned(10, 2000);
  model.outage_start = 300;
  model.outage_end = 900;
  const Outcome outcome = model.run(2000);
  EXPECT_EQ(outcome.changes(299, 2000), 0);
  EXPECT_LT(outcome.sizes.back(), 120);
}

TEST(Policy, ItStaysWithinItsLimits) {
  Model model = aligned(40, 100);
  model.limits = {8, 64};
  const Outcome outcome = model.run(400);
  EXPECT_EQ(std::ranges::max(outcome.sizes), 64);
  EXPECT_EQ(outcome.sizes.back(), 8);
}

TEST(Policy, HelpersThatWaitForSlowRanksAreNoReasonToGrow) {
  Policy policy({4, 512}, 8);
  for (int second = 0; second < 600; ++second)
    ASSERT_EQ(policy.advance({.interval = 1s, .runs = {{{"slow", "0"}, {8, 0}}}, .queued = false}), 8);
}

TEST(Policy, ItKeepsTheSizeThatItFindsUntilItHasWatchedForAWhile) {
  Policy policy({4, 512}, 100);
  for (int second = 1; second < 120; ++second) ASSERT_EQ(policy.advance({.interval = 1s}), 100);
  EXPECT_EQ(policy.advance({.interval = 1s}), 4);
}

}  // namespace
}  // namespace tp::scaling
