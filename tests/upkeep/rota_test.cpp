#include "helper/upkeep/rota.hpp"

#include <gtest/gtest.h>

namespace tp::upkeep {
namespace {

const Instant kStart = Instant() + 1s;

size_t visits_in_a_day(const VisitReport& report, bool is_woken = false) {
  Rota rota;
  rota.add("a", kStart);
  size_t visits = 0;
  for (Instant now = kStart; now < kStart + std::chrono::hours(24); now = rota.next_due(), ++visits) {
    rota.give_back(rota.take().note, report, now);
    if (is_woken) rota.wake("a", std::nullopt, now);
  }
  return visits;
}

TEST(Rota, QuietRunsCostFewVisits) {
  EXPECT_EQ(visits_in_a_day({.is_over = true}), 1);
  EXPECT_EQ(visits_in_a_day({.due_in_ms = INT64_MAX}), 1);
  EXPECT_EQ(visits_in_a_day({.due_in_ms = 3'600'000}), 24);
  EXPECT_NEAR(visits_in_a_day({.is_open = true}), 160, 10);
  EXPECT_NEAR(visits_in_a_day({.problem = "damage"}, true), 160, 10);
}

TEST(Rota, ARunThatPublishesAgainAfterAnOutageIsVisitedAtOnce) {
  Rota rota;
  rota.add("a", kStart);
  Instant now = kStart;
  while (rota.next_due() < now + 60s) {
    now = rota.next_due();
    rota.give_back(rota.take().note, {.problem = "the store is full"}, now);
  }
  rota.wake("a", std::nullopt, now + 1s);
  EXPECT_EQ(rota.next_due(), now + 1s);
}

TEST(Rota, NewsDuringAVisitBringsAnother) {
  Rota rota;
  rota.add("a", kStart);
  const Rota::Assignment assignment = rota.take();
  rota.wake("a", std::nullopt, kStart);
  EXPECT_EQ(rota.next_due(), Instant::max());
  rota.give_back(assignment.note, {.is_over = true}, kStart);
  EXPECT_LT(rota.next_due(), kStart + 1s);
}

}  // namespace
}  // namespace tp::upkeep
