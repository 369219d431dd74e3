#include "operator/admin/status_report.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace tp {
namespace {

using testing::HasSubstr;

StatusReport with_run(std::vector<OpenStep> steps) {
  const Declaration declaration{
      {"jet\x1b[2J", "0"}, 100, 10, {{.name = "rho", .blocks = 6}, {.name = "u", .blocks = 2}}};
  StatusReport report;
  report.pool.runs.push_back({declaration.id, "alice", {"h1", "h2", "h3"}});
  report.runs.emplace_back(RunStatus{declaration, 2, steps.size(), std::move(steps)});
  return report;
}

TEST(StatusReport, NamesStepsAndBlocksAsTheUserDoes) {
  const StatusReport report = with_run({{2, 3, {0, 1, 2, 4, 7}}, {3, 8, {}, "boxes overlap", {5, 6}}});
  const std::string text = status_text(report);
  EXPECT_THAT(text, HasSubstr("2 published, up to step 110"));
  EXPECT_THAT(text, HasSubstr("step 120: 3 of 8 blocks saved; missing rho 0-2, 4; u 1\n"));
  EXPECT_THAT(text, HasSubstr("problem: boxes overlap\n    at fault: rho 5; u 0\n"));
  EXPECT_THAT(text, testing::Not(HasSubstr("\x1b")));
  EXPECT_EQ(status_json(report)["simulations"][0]["unpublished"][0].dump(),
            R"({"step":120,"saved":3,"missing":{"rho":[0,1,2,4],"u":[1]},"problem":null,"at_fault":{}})");
}

TEST(StatusReport, AnEmptyStepShowsOnlyIfItHoldsUpAnother) {
  const OpenStep empty{2, 0, {0, 1, 2, 3, 4, 5, 6, 7}};
  EXPECT_EQ(status_json(with_run({empty}))["simulations"][0]["unpublished"].size(), 0);
  EXPECT_EQ(status_json(with_run({empty, {3, 8}}))["simulations"][0]["unpublished"].size(), 2);
}

TEST(StatusReport, ALargePoolFitsOnAScreenWithAllThatIsWrong) {
  StatusReport report = with_run({{2, 8, {}, "boxes overlap"}});
  for (int i = 1; i < 160; ++i) {
    report.pool.runs.push_back({{fmt::format("calm-{}", i), "0"}, "", {"h1", "h2", "h3"}});
    report.runs.emplace_back(RunStatus{report.runs.front()->declaration, 2});
  }
  for (RunSummary& run : report.pool.runs) run.voters = run.ledger;
  for (int i = 1; i <= 1024; ++i) {
    const HelperState state = i > 128 ? HelperState::kDraining : HelperState::kActive;
    report.pool.helpers.push_back(
        {.id = fmt::format("h{}", i), .state = i == 1000 ? HelperState::kSilent : state});
  }
  report.checkup = {HelperReports(1024, HelperReport()), ServiceHealth()};
  const std::string text = status_text(report);
  EXPECT_LT(std::ranges::count(text, '\n'), 50) << text;
  EXPECT_THAT(text, HasSubstr("h1000  silent"));
  EXPECT_THAT(text, HasSubstr("problem: boxes overlap"));
  EXPECT_THAT(text, HasSubstr("which --all lists: 159 "));
  EXPECT_THAT(status_text(report, true), testing::AllOf(HasSubstr("h77    active"), HasSubstr("calm-77")));
}

}  // namespace
}  // namespace tp
