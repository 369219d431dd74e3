#include "admin/health.hpp"

#include <gmock/gmock.h>

#include "node/step_clock.hpp"

namespace tp {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const RunSummary kJet{{"jet", "0"}, "", {"h1", "h2", "h3"}};

Instant at(Duration time) { return Instant(time); }

RunFigures figures_at(Duration time, const std::vector<StepClock>& members) {
  HelperReports reports;
  for (const StepClock& member : members)
    reports.emplace_back(HelperReport{.backlogs = {member.backlog(at(time))}});
  return figures_of(reports).at(kJet.id);
}

Condition condition_at(Duration time, const std::vector<StepClock>& members) {
  return judge(kJet, figures_at(time, members), nullptr).state;
}

TEST(Health, AStepIsHeldUpOnlyOnceItsBlocksStopComing) {
  StepClock clock(kJet.id, 0);
  for (int block = 1; block <= 4; ++block) {
    clock.note(0, block, false, at(25s * block));
    EXPECT_EQ(condition_at(25s * block + 24s, {clock}), Condition::kRunning);
  }
  clock.note(0, 4, false, at(130s));  // Sent again.
  EXPECT_EQ(condition_at(131s, {clock}), Condition::kHeldUp);

  clock.note(0, 5, true, at(135s));
  clock.advance(1);
  clock.note(1, 1, false, at(200s));
  EXPECT_EQ(condition_at(300s, {clock}), Condition::kRunning) << "its last step took as long";
  EXPECT_EQ(condition_at(500s, {clock}), Condition::kHeldUp);
}

TEST(Health, StepsThatWaitBehindASkippedOneAreABacklog) {
  StepClock clock(kJet.id, 0);
  for (int step = 1; step <= 3; ++step) clock.note(step, 4, true, at(1s * step));
  const RunFigures figures = figures_at(5s, {clock});
  EXPECT_EQ(figures.lag(), 4);
  EXPECT_THAT(judge(kJet, figures, nullptr).troubles,
              ElementsAre(HasSubstr("lacks blocks"), "publishing is 3 steps and 4 s behind"));
}

TEST(Health, AMemberThatMissedVotesOrAPublicationMisleadsNobody) {
  StepClock whole(kJet.id, 0);
  StepClock partial(kJet.id, 0);
  whole.note(0, 4, true, at(0s));
  partial.note(0, 3, false, at(0s));
  EXPECT_EQ(condition_at(5s, {whole, partial}), Condition::kRunning);
  EXPECT_EQ(condition_at(40s, {partial, whole}), Condition::kBehind);
  whole.advance(1);
  EXPECT_EQ(condition_at(40s, {whole, partial}), Condition::kRunning);
  EXPECT_EQ(condition_at(400s, {partial, whole}), Condition::kIdle);
}

TEST(Health, TheStallIsTheNewestStepsWorstOrWhatRanksAreStillWaiting) {
  const auto seen = [](StepIndex step, uint64_t ms) {
    return HelperReport{.runs = {{.run = kJet.id, .recent_wait_ms = ms, .newest_step = step}}};
  };
  HelperReports reports{seen(6, 9000), seen(7, 250), std::nullopt, seen(7, 100), seen(6, 9000)};
  EXPECT_EQ(figures_of(reports).at(kJet.id).stall(), 0.25);
  reports.emplace_back(
      HelperReport{.runs = {{.run = kJet.id, .blocked_ms = 45000, .blocked_by = "no room"}}});
  const RunFigures figures = figures_of(reports).at(kJet.id);
  EXPECT_EQ(figures.stall(), 45);
  EXPECT_EQ(judge(kJet, figures, nullptr).state, Condition::kBlocked);
  EXPECT_THAT(judge(kJet, figures, nullptr).troubles, ElementsAre("ranks have waited 45 s: no room"));
}

TEST(Health, AHelperThatDoesNotAnswerIsAnAlertWhateverEtcdLastSaid) {
  const PoolStatus pool{.helpers = {{.id = "h1"}, {.id = "h2"}, {.id = "h3", .state = HelperState::kLost}}};
  EXPECT_THAT(pool_alerts(pool, {HelperReport(), HelperReport(), std::nullopt}, ServiceHealth()),
              testing::IsEmpty());
  EXPECT_THAT(pool_alerts(pool, {HelperReport(), std::nullopt, std::nullopt}, ServiceHealth{"no leader"}),
              ElementsAre(HasSubstr("no leader"), "1 helper not answering: h2"));
}

}  // namespace
}  // namespace tp
