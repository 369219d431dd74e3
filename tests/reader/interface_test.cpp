// The public C++ header, and the C interface under it.
#include <tidepool/results.hpp>

#include "fixture.hpp"

namespace tp::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Pair;
using Interface = WithStore;
using namespace std::chrono_literals;

template <class Call>
tidepool_status status_thrown_by(Call call) {
  try {
    call();
    return TIDEPOOL_OK;
  } catch (const tidepool::Error& error) {
    return error.status();
  }
}

TEST_F(Interface, ListsRunsAndWaitsForSteps) {
  small_run("a", 0, 3, 1);
  small_run("b", 10, 1, 2).close();
  const tidepool::Results results(folder);
  EXPECT_THAT(results.simulations(), ElementsAre("sim"));
  EXPECT_THAT(results.runs("sim"), ElementsAre("a", "b"));
  EXPECT_THAT(results.timeline("sim"), ElementsAre(Pair(0, "a"), Pair(10, "b")));
  EXPECT_THAT(results.run("sim", "a").steps(), ElementsAre(0, 10, 20));
  EXPECT_THAT(results.run("sim").json(), HasSubstr(R"("run": "b")"));
  EXPECT_TRUE(results.run("sim").closed());
  EXPECT_TRUE(results.run("sim").wait(10, 0ms));
  EXPECT_FALSE(results.run("sim").wait(11, 1h));
  EXPECT_EQ(status_thrown_by([&] { return results.run("sim", "a").wait(21, 0ms); }), TIDEPOOL_TIMEOUT);
  EXPECT_EQ(status_thrown_by([&] { return results.run("other"); }), TIDEPOOL_NOT_FOUND);
}

TEST_F(Interface, AWaitForARunIsForThatOfTheReadersJob) {
  small_run("monday", 0, 1, 1).close();
  const tidepool::Results results(folder);
  EXPECT_EQ(results.wait("sim", 0ms).name(), "monday");
  setenv("TIDEPOOL_RUN", "tuesday", 1);
  EXPECT_EQ(status_thrown_by([&] { return results.wait("sim", 1ms); }), TIDEPOOL_TIMEOUT);
  small_run("tuesday", 0, 1, 2);
  small_run("wednesday", 0, 1, 3);
  EXPECT_EQ(results.wait("sim", 0ms).name(), "tuesday");
  unsetenv("TIDEPOOL_RUN");
}

TEST_F(Interface, AWaitPassesOverADeletedStepOnlyIfItIsAskedTo) {
  small_run("a", 0, 3, 1);
  const tidepool::Run run = tidepool::Results(folder).run("sim");
  ASSERT_TRUE(mark_deleted(*store, Reader::open(folder)->run("sim")->id(), StepRange{1, 2}));
  EXPECT_EQ(run.skip_deleted().wait(1, 0ms)->number(), 20);
  EXPECT_EQ(status_thrown_by([&] { return run.wait(1, 0ms); }), TIDEPOOL_NOT_FOUND);
  EXPECT_EQ(run.first_missed(0), 10);
  EXPECT_EQ(run.first_missed(11), std::nullopt);
}

TEST_F(Interface, ReadsAFieldInItsOwnDimensions) {
  RunWriter(*store, {{"sim", "0"}, 0, 1, {{.name = "f", .dimensions = 2, .shape = {1, 3, 5}, .blocks = 4}}})
      .publish(0, 0);
  const tidepool::Step step = tidepool::Results(folder).run("sim").step(0);
  EXPECT_THAT(step.field("f").shape, ElementsAre(3, 5, 1));
  EXPECT_EQ(step.field("f").max, 206);
  EXPECT_EQ(step.quantile("f", 1), 206);
  EXPECT_EQ(step.read<float>("f").at(7), 103);

  std::vector<float> values(4);
  step.read<float>("f", {.start = {1, 1}, .stride = {1, 3}}, values);
  EXPECT_THAT(values, ElementsAre(102, 105, 203, 206));
  for (const tidepool::Cells& cells :
       {tidepool::Cells{}, {.start = {1}}, {.start = {4, 0}}, {.stride = {0, 1}}}) {
    EXPECT_EQ(status_thrown_by([&] { step.read<float>("f", cells, values); }), TIDEPOOL_INVALID);
  }
  EXPECT_EQ(status_thrown_by([&] { return step.read<double>("f"); }), TIDEPOOL_INVALID);
  EXPECT_EQ(status_thrown_by([&] { return step.attachment("f", "none"); }), TIDEPOOL_NOT_FOUND);
}

TEST_F(Interface, NullArgumentsAreErrors) {
  tidepool_results* results = nullptr;
  EXPECT_EQ(tidepool_results_open(nullptr, &results), TIDEPOOL_INVALID);
  EXPECT_EQ(tidepool_results_open(folder.c_str(), nullptr), TIDEPOOL_INVALID);
  EXPECT_EQ(tidepool_results_step_read(nullptr, "f", nullptr, nullptr, nullptr, nullptr, 0, 0),
            TIDEPOOL_INVALID);
}

}  // namespace
}  // namespace tp::testing
