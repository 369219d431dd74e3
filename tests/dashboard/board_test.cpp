#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "helper/node/traffic.hpp"
#include "operator/dashboard/views.hpp"
#include "scaling/surveys.hpp"

namespace tp::dashboard {
namespace {

using scaling::kJet;
using scaling::report_of;
using scaling::survey_at;
using testing::HasSubstr;

TEST(Board, MarksFollowHelpersAndFadeOnceTheyHaveLeft) {
  Board board;
  board.take(survey_at(0s, {report_of(0, 0)}), 0);
  board.take(survey_at(2s, {report_of(1, 4), report_of(2, 4)}), 0);
  scaling::Survey survey = survey_at(4s, {std::nullopt, report_of(2, 4)});
  survey.pool.helpers[1].state = HelperState::kDraining;
  board.take(survey, 0);
  EXPECT_EQ(board.marks(), (std::map<HelperId, std::string>{{"h0", "05m"}, {"h1", " 9d"}}));
  EXPECT_EQ(board.samples()[1].raw_bytes_per_second.known(), 3200);

  for (size_t i = 0; i < kSamplesKept; ++i) board.take(survey_at(6s + 2s * i, {report_of(1, 4)}), 0);
  EXPECT_EQ(board.marks(), (std::map<HelperId, std::string>{{"h0", std::string(kSamplesKept, '0')}}));
  EXPECT_EQ(board.runs().at(kJet).totals.blocks, 8);
}

TEST(Board, NoStallFallsBetweenTwoLooksAndEachIsChartedOnce) {
  Board board;
  TrafficLog helper;
  const auto look = [&](Duration time, uint32_t waited_ms = 0, const std::string& cause = "") {
    const Instant now(time);
    HelperReport report{.runs = helper.totals(now), .clock_ms = TrafficLog::clock_ms(now)};
    report.senders = {{{1, 1, {{kJet, waited_ms, cause, WaitCause::kStoreFull}}}}};
    board.take(survey_at(time, {report}), 0);
    return board.samples().back().stall_seconds.known();
  };
  const auto figures = [&] { return board.runs().at(kJet).figures; };
  helper.saved(kJet, 1, 9s, Instant(100s));
  EXPECT_EQ(look(101s), 0) << "that ended before the dashboard began";
  EXPECT_EQ(figures().worst_stall, 9);

  look(147s, 42000, "full");
  EXPECT_EQ(look(149s, 44000, "full"), 44);
  EXPECT_THAT(metrics_text(board),
              HasSubstr(R"(run_blocked_seconds{simulation="jet",run="0",cause="store_full"} 44)"));
  look(150s, 44900, "the last instant's");
  helper.saved(kJet, 2, 45s, Instant(150s + 100ms));
  helper.saved(kJet, 3, 32ms, Instant(151s));
  EXPECT_EQ(look(153s), 45);
  EXPECT_EQ(board.samples().back().stall_cause, "jet: full");
  EXPECT_EQ(figures().stall(), 0.032);
  EXPECT_THAT(board.runs().at(kJet).stalls,
              testing::IsSupersetOf({testing::Pair(2, 45.0), testing::Pair(3, 0.032)}));
  EXPECT_EQ(look(155s), 0);

  helper.saved(kJet, 4, 3s, Instant(156s));
  helper.saved(kJet, 5, 10ms, Instant(156s + 500ms));
  EXPECT_EQ(look(157s), 3);
  EXPECT_EQ(board.samples().back().stall_cause, "jet");
  EXPECT_EQ(figures().worst_stall, 45);
  EXPECT_EQ(look(212s), 0);
  EXPECT_EQ(figures().worst_stall, 3);
}

TEST(Board, ARunThatHasLeftThePoolStaysForTenMinutes) {
  Board board;
  scaling::Survey survey = survey_at(0s, {});
  board.take(survey, 0);
  survey.pool.runs.clear();
  survey.when += 590s;
  board.take(survey, 0);
  EXPECT_TRUE(board.runs().contains(kJet));
  survey.when += 20s;
  board.take(survey, 0);
  EXPECT_THAT(board.runs(), testing::IsEmpty());
}

TEST(Board, ARunThatHasBeenDeletedIsNoAlert) {
  Board board;
  board.take(survey_at(0s, {}), 0);
  board.take(kJet, fail(Code::kNotFound, "deleted"));
  EXPECT_THAT(board.alerts(), testing::IsEmpty());
}

TEST(Board, LedgersAreReadAFewAtATimeAndQuietOnesSeldom) {
  Board board;
  std::map<RunId, int> checks;
  for (int second = 0; second < 50; second += 2) {
    scaling::Survey survey = survey_at(1s * second, {report_of(0, second)});
    for (int i = 0; i < 100; ++i) survey.pool.runs.push_back({.id = {"old", std::to_string(i)}});
    board.take(survey, 0);
    const std::vector<RunId> runs = board.runs_to_check();
    EXPECT_LE(runs.size(), 16);
    for (const RunId& run : runs) {
      ++checks[run];
      board.take(run, RunStatus());
    }
  }
  EXPECT_EQ(checks.extract(kJet).mapped(), 25);
  EXPECT_THAT(checks, testing::AllOf(testing::SizeIs(100), testing::Each(testing::Pair(testing::_, 1))));
}

TEST(Board, ALedgerIsReadAgainAtOnceIfItFailedToAnswerOrHasMoved) {
  Board board;
  scaling::Survey survey = survey_at(0s, {HelperReport(), HelperReport(), HelperReport()});
  board.take(survey, 0);
  board.take(kJet, fail(Code::kTimeout, "no answer"));
  EXPECT_THAT(board.runs_to_check(), testing::ElementsAre(kJet));
  board.take(kJet, RunStatus());
  EXPECT_THAT(board.runs_to_check(), testing::IsEmpty());
  survey.pool.runs[0].ledger = {"h3", "h4", "h5"};
  board.take(survey, 0);
  EXPECT_THAT(board.runs_to_check(), testing::IsEmpty()) << "none of its members answers";
  EXPECT_EQ(board.runs().at(kJet).health().state, Condition::kUnknown);
  survey.pool.runs[0].ledger = {"h0", "h1", "h2"};
  board.take(survey, 0);
  EXPECT_THAT(board.runs_to_check(), testing::ElementsAre(kJet));
}

TEST(Board, AVolumeStartsAtTheFirstStatusAndIsLeftOutWhileItIsKnownToBeLow) {
  Board board;
  board.take(survey_at(0s, {}), 0);
  board.take(kJet, RunStatus{.published = 5});
  EXPECT_TRUE(board.runs_to_count().empty());
  board.take(kJet, RunStatus{.published = 7});
  EXPECT_EQ(board.runs_to_count().at(0).volume.value().next_step, 5);
  const RunBoard counted = board.runs_to_count().at(0);
  board.take(counted, Volume{.next_step = 6, .blocks = 4, .held_up = true});
  EXPECT_THAT(metrics_text(board), testing::Not(HasSubstr("run_blocks_total")));
  board.take(counted, Volume{.next_step = 7, .blocks = 8});
  EXPECT_THAT(metrics_text(board), HasSubstr("run_blocks_total{simulation=\"jet\",run=\"0\"} 8\n"));
}

TEST(Board, ANamesakeTakesTheOldRunsPlaceAndNoneOfItsFigures) {
  const RunId namesake{kJet.name, kJet.run, RunUid{7}};
  Board board;
  board.take(survey_at(0s, {report_of(0, 0)}), 0);
  board.take(kJet, RunStatus{.published = 5, .sequence = 1});
  board.take(kJet, RunStatus{.published = 7, .sequence = 1});
  const RunBoard old = board.runs_to_count().at(0);
  scaling::Survey survey = survey_at(2s, {report_of(0, 4)});
  survey.pool.runs = {{.id = namesake}};
  board.take(survey, 0);
  board.take(namesake, RunStatus{.published = 9, .sequence = 2});
  board.take(old, Volume{.next_step = 7, .blocks = 8});
  ASSERT_THAT(board.runs(), testing::ElementsAre(testing::Key(namesake)));
  EXPECT_EQ(board.runs().at(namesake).totals.blocks, 0);
  EXPECT_EQ(board.runs_to_count().at(0).volume.value().next_step, 0);
  EXPECT_THAT(metrics_text(board), HasSubstr("run_blocks_total{simulation=\"jet\",run=\"0\"} 0\n"));
}

TEST(Board, ARunThatComesBackIsCountedFromThenOn) {
  constexpr int64_t kStart = 1'000'000;
  const auto first_counted = [](uint64_t declared, int64_t appeared) {
    Board board;
    scaling::Survey without = survey_at(0s, {});
    without.pool.runs.clear();
    board.take(without, kStart);
    board.take(survey_at(1s, {}), appeared);
    board.take(kJet, RunStatus{.published = 50, .sequence = declared});
    return board.runs().at(kJet).volume.value().next_step;
  };
  EXPECT_EQ(first_counted(kStart + 1, kStart + 5000), 0);
  EXPECT_EQ(first_counted(kStart - 1, kStart + 5000), 50);
  EXPECT_EQ(first_counted(kStart + 1, kStart + 700'000), 50);
}

TEST(Board, AnOlderListingDoesNotReopenARun) {
  Board board;
  scaling::Survey survey = survey_at(0s, {});
  survey.pool.runs[0].ledger.clear();
  board.take(survey, 0);
  board.take(kJet, RunStatus{.closed = true});
  board.take(survey, 0);
  EXPECT_EQ(board.runs().at(kJet).health().state, Condition::kClosed);
}

TEST(Board, APoolThatDoesNotAnswerKeepsItsPageAndLosesItsMetrics) {
  Board board;
  board.take(survey_at(0s, {report_of(0, 1)}), 0);
  EXPECT_THAT(metrics_text(board), HasSubstr("tidepool_helper_up{helper=\"h0\"} 1\n"));
  board.take_failure({Code::kTimeout, "no answer"}, 0);
  EXPECT_THAT(metrics_text(board),
              testing::AllOf(HasSubstr("tidepool_up 0\n"), testing::Not(HasSubstr("h0"))));
  const auto json = nlohmann::json::parse(pool_json(board));
  EXPECT_EQ(json["error"], "no answer");
  EXPECT_EQ(json["helpers"][0]["marks"], "0 ");
  EXPECT_EQ(json["samples"][1]["outage"], "the pool did not answer");
  for (const char* figure : {"active", "bytes_per_s", "stall_s", "lag_s", "backlog"})
    EXPECT_TRUE(json["samples"][1][figure].is_null()) << figure;
}

TEST(Board, AFigureThatIsUnknownIsNotZero) {
  Board board;
  const auto last_sample = [&] { return nlohmann::json::parse(pool_json(board))["samples"].back(); };
  scaling::Survey survey = survey_at(0s, {HelperReport(), std::nullopt, std::nullopt});
  survey.pool.runs[0].ledger = {"h0", "h1", "h2"};
  board.take(survey, 0);
  for (const char* figure : {"bytes_per_s", "stall_s", "lag_s", "backlog"})
    EXPECT_TRUE(last_sample()[figure].is_null()) << figure;
  EXPECT_THAT(metrics_text(board), testing::Not(HasSubstr("stall_seconds")));

  survey.when += 2s;
  survey.reports[0]->senders = {{{1, 1, {{kJet, 3000, "no ledger"}}}}};
  board.take(survey, 0);
  EXPECT_EQ(last_sample()["stall_s"], 3);
  EXPECT_THAT(last_sample()["partial"], testing::Contains("stall_s"));
  EXPECT_EQ(last_sample()["bytes_per_s"], 0);
}

TEST(Board, AHelperThatIsHeardLateBringsNoStallFromBeforeTheDashboardBegan) {
  Board board;
  TrafficLog helper;
  helper.saved(kJet, 1, 26s, Instant(100s));
  board.take(survey_at(110s, {std::nullopt}), 0);
  helper.saved(kJet, 2, 3s, Instant(111s));
  const Instant now(112s);
  board.take(
      survey_at(112s, {HelperReport{.runs = helper.totals(now), .clock_ms = TrafficLog::clock_ms(now)}}), 0);
  EXPECT_EQ(board.samples().back().stall_seconds.known(), 3);
}

TEST(Board, ACauseNamesAHelperAndNotItsAddress) {
  Board board;
  scaling::Survey survey = survey_at(0s, {HelperReport(), HelperReport()});
  survey.pool.helpers[1].address = "node:70";
  survey.reports[0]->senders = {{{1, 1, {{kJet, 9000, "node:70: it is late"}}}}};
  board.take(survey, 0);
  EXPECT_THAT(board.alerts(), testing::Contains(HasSubstr("waited 9 s: helper h1: it is late")));
}

TEST(Board, AnUnendedStepIsAnAlertOnceItsWritersHaveGone) {
  Board board;
  scaling::Survey survey = survey_at(0s, {HelperReport{.runs = {{.run = kJet, .blocks = 2}}}});
  survey.pool.runs = {{.id = kJet}};
  board.take(survey, 0);
  RunStatus status{.complete_steps = 0};
  status.declaration.writers = 1;
  board.take(kJet, status);
  EXPECT_THAT(board.alerts(),
              testing::Contains(HasSubstr("have gone, and the next step lacks the arrays of 1 writer")));
}

TEST(Board, InAStoreOutageEndedRunsAreNoAlertsAndTheStallComesFirst) {
  const RunId ended{"a", "0"};
  const RunId crashed{"b", "0"};
  Board board;
  scaling::Survey survey = survey_at(0s, {HelperReport(), HelperReport()});
  survey.pool.runs = {{.id = ended, .closed = true}, {.id = crashed}, {.id = kJet, .ledger = {"h0", "h1"}}};
  survey.reports[0]->senders = {{{1, 1, {{kJet, 9000, "no room"}}}}};
  board.take(survey, 0);
  board.take(crashed, RunStatus{.open_steps = {{0, 3, {3}}}, .complete_steps = 0});
  board.take(ServiceHealth{.store_error = "away"});
  for (const RunId& run : {ended, crashed}) board.take(run, fail(Code::kUnavailable, "away"));
  EXPECT_THAT(board.alerts(), testing::ElementsAre(HasSubstr("The store takes no writes"),
                                                   HasSubstr("jet, run 0: ranks have waited 9 s"),
                                                   HasSubstr("b, run 0: its writers have gone")));
  board.take(ServiceHealth());
  EXPECT_THAT(board.alerts(), testing::Contains("a, run 0: its ledger cannot be read: away"));
}

}  // namespace
}  // namespace tp::dashboard
