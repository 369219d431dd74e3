#include "helper/publish/lead.hpp"

#include <gtest/gtest.h>

namespace tp {
namespace {

// Three members that publish in turn as the lead says, and hear each other's news.
class LeadTest : public testing::Test {
 protected:
  std::vector<size_t> leaders(std::array<Duration, 3> store_times, size_t steps, bool is_behind = true) {
    std::vector<size_t> found;
    while (found.size() < steps) {
      now_ += store_times.at(leader_);
      const Handoff news = leads_.at(leader_).after_step(leader_, store_times.at(leader_), is_behind, now_);
      for (Lead& lead : leads_) lead.note(news, now_);
      found.push_back(std::exchange(leader_, news.leader));
    }
    return found;
  }

 private:
  std::array<Lead, 3> leads_{Lead(3), Lead(3), Lead(3)};
  size_t leader_ = 0;
  Instant now_;
};

using Positions = std::vector<size_t>;

TEST_F(LeadTest, LeavesASlowMember) { EXPECT_EQ(leaders({2s, 5ms, 5ms}, 4), (Positions{0, 1, 1, 1})); }

TEST_F(LeadTest, StaysWhileTheRunKeepsUp) {
  EXPECT_EQ(leaders({2s, 5ms, 5ms}, 3, false), (Positions{0, 0, 0}));
}

TEST_F(LeadTest, SettlesIfTheStoreIsSlowForAll) {
  EXPECT_EQ(leaders({1s, 1s, 1s}, 5), (Positions{0, 1, 2, 2, 2}));
}

TEST_F(LeadTest, ReturnsIfTheOthersAreFarSlower) {
  EXPECT_EQ(leaders({200ms, 2s, 2s}, 5), (Positions{0, 1, 2, 0, 0}));
}

}  // namespace
}  // namespace tp
