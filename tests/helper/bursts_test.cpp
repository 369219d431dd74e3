#include "helper/bursts.hpp"

#include <gtest/gtest.h>

#include <tuple>

namespace tp {
namespace {

constexpr Instant kStart = Instant() + 1h;
constexpr int kRuns = 40;

// Forty runs with a period of 30 s, each of which needs the links of six machines for 0.2 s.
std::optional<uint64_t> note(Bursts& bursts, int run, StepIndex step, Duration offset = 0ms) {
  const Instant due = kStart + 30s * static_cast<int64_t>(step) + offset;
  return bursts.note({{std::to_string(run), "a"}, step, due, 2000, 2000}, 80'000, 6);
}

void note_step(Bursts& bursts, StepIndex step, Duration between_runs, int runs = kRuns) {
  for (int run = runs - 1; run >= 0; --run) note(bursts, run, step, run * between_runs);
}

TEST(Bursts, AHelperThatIsNewToARunDoesNotJudgeIt) {
  Bursts bursts;
  note_step(bursts, 0, 0ms);
  EXPECT_EQ(note(bursts, 7, 0), std::nullopt);
  EXPECT_EQ(note(bursts, kRuns, 1), std::nullopt);
}

TEST(Bursts, RunsAreAlignedIfTheyComeFasterThanTheLinkCarriesThem) {
  for (const auto& [between_runs, blocks] :
       {std::pair(0ms, 80'000), {150ms, 80'000}, {250ms, 2000}, {750ms, 2000}}) {
    Bursts bursts;
    note_step(bursts, 0, between_runs);
    for (const int run : {0, 20, 39}) EXPECT_EQ(note(bursts, run, 1, run * between_runs), blocks) << run;
  }
}

TEST(Bursts, AHelperWithFewGroupsTakesThemForASampleOfTheRuns) {
  for (const auto& [open, aligned, blocks] :
       {std::tuple(80'000, 4, 80'000), {80'000, 2, 28'000}, {80'000, 1, 2000}, {24'000, 1, 24'000}}) {
    Bursts bursts;
    for (int run = 0; run < aligned; ++run)
      bursts.note({{std::to_string(run), "a"}, 0, kStart, 2000, 20'000}, open, 4);
    EXPECT_EQ(bursts.note({{"0", "a"}, 1, kStart + 30s, 2000, 20'000}, open, 4), blocks) << aligned;
  }
}

TEST(Bursts, RunsThatHaveStoppedSendingAreForgottenAfterTwoSteps) {
  Bursts bursts;
  note_step(bursts, 0, 0ms);
  note_step(bursts, 1, 0ms, 10);
  EXPECT_EQ(note(bursts, 0, 2), 80'000);
  EXPECT_EQ(note(bursts, 0, 3), 20'000);
}

TEST(Bursts, AnotherHelpersGroupIsToldOnlyOfTheLastTwoSteps) {
  Bursts bursts;
  note_step(bursts, 0, 0ms);
  EXPECT_EQ(bursts.recall({"0", "a"}, 2, 80'000, 6), 80'000);
  EXPECT_EQ(bursts.recall({"0", "a"}, 3, 80'000, 6), std::nullopt);
}

TEST(Bursts, AQuickRunDoesNotPushTheOthersOut) {
  Bursts bursts;
  note_step(bursts, 0, 0ms);
  for (StepIndex step = 1; step < 5000; ++step) note(bursts, kRuns, step);
  EXPECT_EQ(note(bursts, 0, 1), 80'000);
}

TEST(Bursts, AStragglerDoesNotMoveItsStep) {
  Bursts bursts;
  note(bursts, 0, 0, 20s);
  note_step(bursts, 0, 0ms);
  note(bursts, 0, 0, 25s);
  EXPECT_EQ(note(bursts, 0, 1), 80'000);
}

TEST(Bursts, AllBlocksOfAStepGetOneAnswer) {
  Bursts bursts;
  note_step(bursts, 0, 0ms, 20);
  EXPECT_EQ(note(bursts, 0, 1), 40'000);
  note_step(bursts, 0, 0ms);
  EXPECT_EQ(note(bursts, 0, 1), 40'000);
}

}  // namespace
}  // namespace tp
