#include "helper/stage/user_queue.hpp"

#include <gmock/gmock.h>

namespace tp {
namespace {

// One helper of 16. A run's first letter is its user.
class UsersLine {
 public:
  void arrive(const std::string& run, size_t blocks, StepIndex step = 0) {
    for (size_t i = 0; i < blocks; ++i) {
      queue_.add(run.substr(0, 1), {run, "0"}, 16.0 * blocks * kBytes, {step, now_, runs_.size(), kBytes},
                 now_);
      runs_.push_back(run);
    }
  }

  std::vector<std::string> serve(size_t blocks) {
    std::vector<std::string> served;
    for (; served.size() < blocks; now_ += 100ms) {
      const UserQueue::Entry entry = *queue_.first([](const auto& /*entry*/) { return true; });
      const std::string& run = served.emplace_back(runs_[entry.id]);
      queue_.charge(run.substr(0, 1), {run, "0"}, kBytes, now_);
      queue_.remove(run.substr(0, 1), {run, "0"}, entry);
    }
    return served;
  }

 private:
  static constexpr uint64_t kBytes = 1 << 20;
  UserQueue queue_;
  std::vector<std::string> runs_;
  Instant now_ = Instant() + 1h;
};

TEST(UserQueue, ManyRunsGetAUserNoMoreThanOne) {
  UsersLine line;
  for (int run = 0; run < 40; ++run) line.arrive(fmt::format("a{}", run), 4);
  for (StepIndex step = 0; step < 20; ++step) line.arrive("b", 8, step);
  EXPECT_THAT(std::ranges::count(line.serve(160), "b"), testing::AllOf(testing::Ge(60), testing::Le(100)));
}

TEST(UserQueue, AStepWaitsForLittleOfAUserWhoWritesWithoutEnd) {
  for (const size_t served : {0, 7, 150}) {
    UsersLine line;
    for (int run = 0; run < 160; ++run) line.arrive(fmt::format("a{}", run % 40), 2, run / 40);
    line.serve(served);
    line.arrive("b", 8);
    EXPECT_EQ(std::ranges::count(line.serve(20), "b"), 8) << served;
  }
}

TEST(UserQueue, HelpersServeWholeStepsInOneOrderHoweverTheyArrive) {
  std::vector<std::string> runs{"a1", "a2", "a3", "b1", "c1", "c2"};
  UsersLine forward;
  UsersLine backward;
  for (const std::string& run : runs) forward.arrive(run, 4);
  std::ranges::reverse(runs);
  for (const std::string& run : runs) backward.arrive(run, 4);
  std::vector<std::string> order = forward.serve(24);
  EXPECT_EQ(backward.serve(24), order);
  EXPECT_EQ(std::unique(order.begin(), order.end()) - order.begin(), 6);
}

}  // namespace
}  // namespace tp
