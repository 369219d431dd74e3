// Listed cells, a field over many steps, and what waiting costs.
#include <tidepool/results.hpp>

#include "fixture.hpp"
#include "results/reader/removal.hpp"

namespace tp::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsNan;
using OverSteps = WithStore;
using namespace std::chrono_literals;

TEST_F(OverSteps, PointsAndFiguresComeInTheOrderOfTheStepsGiven) {
  RunWriter writer(*store, {{"sim", "0"},
                            0,
                            1,
                            {{.name = "f", .shape = {3, 5, 10}, .blocks = 4, .every = 2},
                             {.name = "h", .shape = {1, 1, 1}}}});
  for (StepIndex step = 0; step < 3; ++step) writer.publish(step, static_cast<int64_t>(step));
  const tidepool::Run run = tidepool::Results(folder).run("sim");
  const std::vector<int64_t> steps{2, 0, 1};
  const tidepool::Points points{{2, 4, 9}, {0, 1, 2}};
  EXPECT_THAT(run.series<float>("f", steps, points),
              ElementsAre(cell_value(2, 2, 4, 9), cell_value(2, 0, 1, 2), cell_value(0, 2, 4, 9),
                          cell_value(0, 0, 1, 2), IsNan(), IsNan()));
  EXPECT_THAT(run.step(0).read_points<float>("f", points),
              ElementsAre(cell_value(0, 2, 4, 9), cell_value(0, 0, 1, 2)));
  const std::vector<tidepool_results_sample> samples = run.statistics("f", steps);
  EXPECT_EQ(samples[0].max, cell_value(2, 2, 4, 9));
  EXPECT_EQ(samples[1].count, 150);
  EXPECT_EQ(samples[2].dimensions, 0);

  EXPECT_THROW(std::ignore = run.series<double>("f", steps, points), tidepool::Error);
  EXPECT_THROW(std::ignore = run.series<float>("g", steps, points), tidepool::Error);
  EXPECT_THROW(std::ignore = run.series<float>("f", steps, points, 1), tidepool::Error);
  EXPECT_THROW(std::ignore = run.series<float>("f", steps, {{3, 0, 0}}), tidepool::Error);
  EXPECT_THROW(std::ignore = run.series<float>("f", steps, {{1, 1}}), tidepool::Error);
  EXPECT_THROW(std::ignore = run.statistics("f", std::vector<int64_t>{0, 3}), tidepool::Error);
  ASSERT_TRUE(mark_deleted(*store, reader.run("sim")->id(), {0, 1}));
  EXPECT_THROW(std::ignore = run.statistics("f", steps), tidepool::Error);
}

TEST_F(OverSteps, ListedCellsTakeOnlyTheirChunks) {
  RunWriter(*store, {{"sim", "0"}, 0, 1, {{.name = "f", .shape = {8, 512, 512}}}}).publish(0, 0);
  const Step step = reader.run("sim")->step(0).value();
  const FieldResult& field = **step.field("f");
  const std::vector<uint64_t> planes{7, 0, 7};
  const std::vector<uint64_t> others{511, 0, 3};
  Selection cells{.lists = {{{}, {}, planes, others, others}}, .paired = true};
  std::vector<float> values(3);
  store->bytes_read = 0;
  ASSERT_TRUE(step.read(field, cells, std::as_writable_bytes(std::span(values)), 2));
  EXPECT_THAT(values, ElementsAre(cell_value(0, 7, 511, 511), 0, cell_value(0, 7, 3, 3)));
  EXPECT_EQ(store->bytes_read, field.blocks[0].chunks[0].size + field.blocks[0].chunks[7].size);

  cells.lists[4] = cells.lists[4].first(2);
  EXPECT_EQ(code_of(step.read(field, cells, std::as_writable_bytes(std::span(values)))), Code::kInvalid);
}

TEST_F(OverSteps, AStridedReadTakesNoMoreRequestsThanTheWholeField) {
  RunWriter(*store, {{"sim", "0"}, 0, 1, {{.name = "f", .shape = {8, 512, 512}}}}).publish(0, 0);
  const Step step = reader.run("sim")->step(0).value();
  store->requests = 0;
  ASSERT_TRUE(
      step.read(**step.field("f"), Selection{{}, {4, 256, 256}, {2, 2, 2}}, FreshBuffer(1 << 20).bytes, 1));
  EXPECT_EQ(store->requests, 1);
}

// Since the last call, but for the looks that follow an absence. No request takes more than one.
uint64_t take_requests(WatchedStore& store) {
  const uint64_t looks = store.looks_at_declarations.exchange(0);
  const uint64_t others = store.requests.exchange(0) - looks;
  EXPECT_LE(looks, others);
  return others;
}

TEST_F(OverSteps, TheLastStepIsFoundInFewRequests) {
  RunWriter writer = small_run("a", 0, 0);
  const tp::Run run = reader.run("sim").value();
  EXPECT_EQ(run.last_published().value(), std::nullopt);
  for (int64_t step = 0; step < 20; ++step) {
    writer.publish(step, 0);
    EXPECT_EQ(reader.run("sim")->last_published().value(), 10 * step);
  }
  store->requests = store->looks_at_declarations = 0;
  EXPECT_EQ(run.last_published().value(), 190);
  EXPECT_LE(take_requests(*store), 9);
  EXPECT_EQ(run.last_published().value(), 190);
  EXPECT_EQ(take_requests(*store), 1);
}

TEST_F(OverSteps, AWaitListsDeletedStepsOnlyOnce) {
  RunWriter writer = small_run("a", 0, 3);
  const tp::Run run = reader.run("sim").value();
  ASSERT_TRUE(remove_steps(run, 30));
  EXPECT_EQ(code_of(run.wait(0, 0ms)), Code::kTimeout);
  store->requests = store->looks_at_declarations = 0;
  EXPECT_EQ(code_of(run.wait(0, 0ms)), Code::kTimeout);
  EXPECT_EQ(take_requests(*store), 3);
  writer.publish(3, 0);
  EXPECT_EQ(run.wait(0, 0ms), 30);
}

}  // namespace
}  // namespace tp::testing
