#include "results/reader/dataset.hpp"

#include "fixture.hpp"
#include "results/reader/series.hpp"

namespace tp::testing {
namespace {

using ::testing::HasSubstr;

class Layout : public WithStore {
 protected:
  Result<Dataset> timeline(const std::vector<std::string>& fields = {}) {
    return make_dataset(read_series(reader, {.name = "sim", .timeline = true})->parts, fields);
  }
};

TEST_F(Layout, RunsThatDisagreeOnAFieldDoNotJoinButTheirOtherFieldsDo) {
  small_run("a", 0, 2);
  RunWriter(*store,
            {{"sim", "b"}, 10, 1, {{.name = "f", .shape = {3, 5, 11}}, {.name = "g", .shape = {2, 2, 2}}}}, 2)
      .publish(0, 0);
  EXPECT_THAT(timeline().error().message, HasSubstr("sim/b changes the shape of 'f'"));
  const Dataset dataset = timeline({"g"}).value();
  ASSERT_EQ(dataset.steps.size(), 2);
  EXPECT_FALSE(dataset.variables.at(0).present[0]);
  EXPECT_TRUE(dataset.variables.at(0).present[1]);
}

TEST_F(Layout, ATimelineNamesTheUnpublishedStepsBeforeARestart) {
  RunWriter first = small_run("a", 0, 2);
  first.snapshot(1, 2, {first.record(2, 0, 0), first.record(3, 0, 0), first.record(4, 0, 0)});
  first.close();
  small_run("b", 40, 1, 2);
  small_run("c", 60, 1, 3);
  small_run("d", 70, 1, 4).close();
  const auto notes = [&](int64_t from) { return read_series(reader, {"sim", {}, true, from})->left_out; };
  EXPECT_THAT(notes(0), ::testing::ElementsAre(HasSubstr("sim/b is still open, so steps after 40"),
                                               HasSubstr("sim/a has 2 unpublished steps, from 20 on")));
  EXPECT_TRUE(notes(60).empty());
}

TEST_F(Layout, ARunWithNoStepHasItsFieldsAndTilesOfBoundedSize) {
  RunWriter(*store, {{"sim", "0"}, 0, 1, {{.name = "f", .shape = {4096, 4096, 4096}, .blocks = 32768}}})
      .close();
  const Dataset dataset = timeline().value();
  EXPECT_TRUE(dataset.steps.empty());
  EXPECT_EQ(Box::of({}, dataset.variables.at(0).tile).cells() * sizeof(float), 4 << 20);
}

}  // namespace
}  // namespace tp::testing
