#include "helper/stage/fair_queue.hpp"

#include <gmock/gmock.h>

namespace tp {
namespace {

constexpr uint64_t kBlock = 8 << 20;
constexpr size_t kPool = 16;
constexpr Instant kStart = Instant() + 1h;

// One helper's queue, which serves a block every 100 ms.
class Helper {
 public:
  void arrive(const std::string& name, size_t blocks_here, StepIndex step = 0, Duration waited = 0ms) {
    for (size_t i = 0; i < blocks_here; ++i) {
      const FairQueue::Entry entry{step, now_ - waited, names_.size(), kBlock};
      names_.push_back(name);
      queue_.add({name, "0"}, static_cast<double>(sizes.at(name) * kPool * kBlock), entry, now_);
    }
  }

  std::vector<std::string> serve(size_t blocks) {
    std::vector<std::string> served;
    while (served.size() < blocks && !queue_.empty()) {
      const FairQueue::Entry entry = *queue_.first([](const auto& /*entry*/) { return true; });
      const RunId run{served.emplace_back(names_[entry.id]), "0"};
      queue_.charge(run, static_cast<double>(kBlock * kPool), now_);
      queue_.remove(run, entry);
      now_ += 100ms;
    }
    return served;
  }

  std::map<std::string, size_t> sizes{{"a", 4}, {"b", 4}, {"c", 4}, {"d", 4}, {"big", 80}};

 private:
  FairQueue queue_;
  std::vector<std::string> names_;
  Instant now_ = kStart;
};

std::vector<std::string> turns(std::vector<std::string> served) {
  served.erase(std::unique(served.begin(), served.end()), served.end());
  return served;
}

TEST(FairQueue, HelpersServeWholeStepsInOneOrderHoweverTheyArrive) {
  Helper forward;
  Helper backward;
  for (const char* name : {"a", "b", "c", "d"}) forward.arrive(name, 4);
  for (const char* name : {"d", "c", "b", "a"}) backward.arrive(name, 4);
  const std::vector<std::string> order = turns(forward.serve(16));
  EXPECT_EQ(order.size(), 4U);
  EXPECT_EQ(turns(backward.serve(16)), order);
}

TEST(FairQueue, ARankThatComesLateFromAnotherHelperKeepsItsPlace) {
  Helper all;
  for (const char* name : {"a", "b", "c", "d"}) all.arrive(name, 4);
  const std::vector<std::string> order = turns(all.serve(16));
  Helper line;
  for (size_t i = 1; i < order.size(); ++i) line.arrive(order[i], 4);
  line.serve(9);
  line.arrive(order[0], 1, 0, 900ms);
  EXPECT_EQ(line.serve(1).front(), order[0]);
}

TEST(FairQueue, ASmallRunPassesABigOneAtAnyPointOfItsStep) {
  for (const size_t served : {1, 40, 79}) {
    Helper line;
    line.arrive("big", 80);
    line.arrive("big", 80, 1);
    line.serve(served);
    line.arrive("a", 4);
    EXPECT_THAT(line.serve(4), testing::Each("a")) << served;
  }
}

TEST(FairQueue, ManySmallStepsDoNotStarveABigOne) {
  Helper line;
  line.arrive("big", 80);
  for (StepIndex step = 0; step < 200; ++step) line.arrive("a", 4, step);
  EXPECT_EQ(std::ranges::count(line.serve(240), "big"), 80);
}

}  // namespace
}  // namespace tp
