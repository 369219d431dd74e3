#include "operator/admin/health.hpp"

#include <gmock/gmock.h>

#include "helper/node/sender_log.hpp"
#include "helper/node/step_clock.hpp"
#include "helper/node/traffic.hpp"
#include "operator/admin/alerts.hpp"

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
  reports.emplace_back(HelperReport{.senders = {{{1, 1, {{kJet.id, 45000, "no room"}}}}}});
  const RunFigures figures = figures_of(reports).at(kJet.id);
  EXPECT_EQ(figures.stall(), 45);
  EXPECT_EQ(judge(kJet, figures, nullptr).state, Condition::kBlocked);
  EXPECT_THAT(judge(kJet, figures, nullptr).troubles, ElementsAre("ranks have waited 45 s: no room"));
}

TEST(Health, ASenderThatFallsSilentMakesTheStallUnknownUnlessItHasEndedOrMoved) {
  SenderLog first;
  SenderLog second;
  const auto stall_is_unknown = [&](int ticks) {
    for (int i = 0; i < ticks; ++i) first.tick();
    return !figures_of(
                {HelperReport{.senders = first.states()}, HelperReport{.senders = second.states()}})[kJet.id]
                .doubt.empty();
  };
  first.hear(1, {7, 1, {{kJet.id}}});
  EXPECT_FALSE(stall_is_unknown(4));
  EXPECT_TRUE(stall_is_unknown(1));
  EXPECT_TRUE(stall_is_unknown(60));
  first.lose(1);
  EXPECT_TRUE(stall_is_unknown(1)) << "TCP has only given up";
  second.hear(1, {7, 2, {{kJet.id}}});
  EXPECT_FALSE(stall_is_unknown(1));
  second.lose(1);
  for (int i = 0; i < 10; ++i) second.tick();
  EXPECT_FALSE(stall_is_unknown(10));
}

TEST(Health, ARunWhoseLedgerLacksAQuorumIsUnknown) {
  const PoolStatus pool{.helpers = {{.id = "h1"}, {.id = "h2"}, {.id = "h3"}}, .runs = {kJet}};
  const HelperReport good{.runs = {{.run = kJet.id, .recent_wait_ms = 8}}};
  EXPECT_EQ(figures_of({good, good, std::nullopt}, pool).at(kJet.id).stall(), 0.008);
  const RunFigures figures = figures_of({good, std::nullopt, std::nullopt}, pool).at(kJet.id);
  EXPECT_EQ(figures.stall(), std::nullopt);
  EXPECT_EQ(judge(kJet, figures, nullptr).state, Condition::kUnknown);
}

TEST(Health, StepsThatCameWithALedgerHaveNoAgeUntilAFormerMemberTellsIt) {
  StepClock former(kJet.id, 0);
  StepClock heir(kJet.id, 0);
  former.note(0, 3, false, at(10s));
  former.note(1, 4, true, at(20s));
  heir.take_over(0, 3, false, at(1070s));  // Its machine has another clock.
  heir.take_over(1, 4, true, at(1070s));
  EXPECT_EQ(condition_at(1071s, {heir}), Condition::kUnknown);
  EXPECT_EQ(figures_at(1071s, {heir}).lag(), std::nullopt);
  heir.inherit(StepClock(former.ages(at(72s)), at(1072s)));
  EXPECT_EQ(condition_at(1073s, {heir}), Condition::kHeldUp);
  EXPECT_EQ(figures_at(1073s, {heir}).lag(), 53);
}

TEST(Health, ALateBlocksWaitIsNotTheNewestSteps) {
  TrafficLog helper;
  helper.saved(kJet.id, 2, 29ms, at(100s));
  helper.saved(kJet.id, 1, 13700ms, at(100s));
  const RunFigures figures = figures_of({HelperReport{.runs = helper.totals(at(101s))}}).at(kJet.id);
  EXPECT_EQ(figures.stall(), 0.029);
  EXPECT_EQ(figures.worst_stall, 13.7);
}

TEST(Health, AClosedRunIsAnAlertOnlyIfItIsDamagedOrStillHasStepsToPublish) {
  const RunSummary closed{.id = kJet.id, .closed = true};
  Result<RunStatus> status = RunStatus{.open_steps = {{0, 4}}, .complete_steps = 1, .settling = true};
  EXPECT_EQ(judge(closed, {}, &status).state, Condition::kBehind);
  status = RunStatus{.open_steps = {{0, 3, {3}}, {1, 4}}, .complete_steps = 1};
  EXPECT_EQ(judge(closed, {}, &status).state, Condition::kClosed);
  EXPECT_EQ(judge(closed, {}, &status).backlog, 1);
  status = fail(Code::kCorrupt, "its checksum is wrong");
  EXPECT_THAT(judge(closed, {}, &status).troubles, ElementsAre(HasSubstr("checksum")));
}

TEST(Health, OneHelperIsNoPoolAndRunsThatWereNotCheckedAreNotHealthy) {
  EXPECT_THAT(pool_alerts({.helpers = {{.id = "h1"}}}, {HelperReport()}, ServiceHealth()),
              ElementsAre(HasSubstr("Fewer than two")));
  EXPECT_THAT(listing_alerts(LeftRuns()), testing::IsEmpty());
  EXPECT_THAT(listing_alerts(LeftRuns{.more = 401}), ElementsAre(HasSubstr("401 runs")));
}

TEST(Health, AHelperThatDoesNotAnswerIsAnAlertWhateverEtcdLastSaid) {
  const PoolStatus pool{.helpers = {{.id = "h1"}, {.id = "h2"}, {.id = "h3", .state = HelperState::kLost}}};
  EXPECT_THAT(pool_alerts(pool, {HelperReport(), HelperReport(), std::nullopt}, ServiceHealth()),
              testing::IsEmpty());
  EXPECT_THAT(pool_alerts(pool, {HelperReport(), std::nullopt, std::nullopt}, ServiceHealth{"no leader"}),
              ElementsAre(HasSubstr("no leader"), "1 helper not answering: h2"));
  const HelperReport ailing{.gauges = {{"disk_failing", 1}}};
  EXPECT_THAT(pool_alerts(pool, {HelperReport(), ailing, std::nullopt}, ServiceHealth()),
              ElementsAre("1 helper with a failing disk, to be replaced: h2"));
}

TEST(Health, ARunThatLacksBlocksStaysAnAlertOnceItsWritersHaveGoneUntilItIsClosed) {
  const Result<RunStatus> status = RunStatus{.open_steps = {{0, 3, {3}}, {1, 3, {3}}}, .complete_steps = 0};
  const RunHealth health = judge({.id = kJet.id}, {}, &status);
  EXPECT_LT(health.state, Condition::kRunning);
  EXPECT_THAT(health.troubles, ElementsAre(HasSubstr("step 0 lacks 1 block")));
  EXPECT_THAT(judge({.id = kJet.id, .closed = true}, {}, &status).troubles, testing::IsEmpty());
}

TEST(Health, BlocksOnOneDiskAFullStoreAndRefusedProgramsAreAlerts) {
  const PoolStatus pool{.helpers = {{.id = "h1"}, {.id = "h2"}}};
  const auto alerts = [&](const HelperReport& report) {
    return pool_alerts(pool, {report, report}, ServiceHealth());
  };
  EXPECT_THAT(alerts({.gauges = {{"exposed_bytes", 6e8}, {"exposed_seconds", 0.2}}}), testing::IsEmpty());
  EXPECT_THAT(alerts({.gauges = {{"exposed_bytes", 6e8}, {"exposed_seconds", 3}}}),
              ElementsAre(HasSubstr("1.2 GB of saved blocks have had too few copies for up to 3 s")));
  EXPECT_THAT(alerts({.gauges = {{"store_full", 1}}}), ElementsAre(HasSubstr("The store is full")));
  EXPECT_THAT(alerts({.refused = {{"10.0.0.2", 3}, {"10.0.0.1", 3}, {"10.0.0.9", 200}}}),
              ElementsAre(testing::ContainsRegex("an earlier release.* version 3,.*: 10.0.0.1 10.0.0.2$"),
                          testing::ContainsRegex("a later release.* version 200,.*: 10.0.0.9$")));
}

}  // namespace
}  // namespace tp
