#include <random>

#include "fixture.hpp"
#include "results/reader/removal.hpp"

namespace tp::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using namespace std::chrono_literals;

class Read : public WithStore {
 protected:
  Step publish(const FieldSpec& field) {
    RunWriter(*store, {{"sim", "0"}, 0, 1, {field}}).publish(0, 5);
    return reader.run("sim")->step(0).value();
  }

  static Result<Buffer> read(const Step& step, const Selection& cells, unsigned threads = 0) {
    const FieldResult& field = step.manifest().fields[0];
    const FreshBuffer values(cells_in(cells.count) * size_of(step.spec(field).dtype));
    return step.read(field, cells, values.bytes, threads).map([&] { return values.buffer; });
  }

  std::vector<std::string> timeline() {
    std::vector<std::string> steps;
    const std::vector<TimelinePart> parts = reader.timeline("sim").value();
    for (const TimelinePart& part : parts) {
      for (const int64_t step : part.steps) steps.push_back(fmt::format("{}{}", part.run.id().run, step));
    }
    return steps;
  }
};

TEST_F(Read, AnySelectionHasItsCells) {
  const Extent shape{50, 160, 170};
  const Step step = publish({.name = "f", .shape = shape, .dtype = Dtype::kFloat64, .blocks = 8});
  std::mt19937 random(1);
  for (unsigned round = 0; round < 100; ++round) {
    Selection cells;
    for (size_t axis = 0; axis < 3; ++axis) {
      cells.start[axis] = random() % shape[axis];
      cells.stride[axis] = round % 2 == 0 ? 1 : 1 + random() % 30;
      cells.count[axis] = random() % ((shape[axis] - cells.start[axis] - 1) / cells.stride[axis] + 2);
    }
    ASSERT_TRUE(read(step, cells, round % 4)->text() == values_of<double>(5, cells).text()) << round;
  }
}

TEST_F(Read, OnlyTheChunksWithSelectedCellsAreRead) {
  // Each plane is one chunk.
  const Step step = publish({.name = "f", .shape = {8, 512, 512}});
  const std::vector<StoredChunk>& chunks = step.manifest().fields[0].blocks[0].chunks;
  ASSERT_EQ(chunks.size(), 8);
  store->bytes_read = 0;
  ASSERT_TRUE(read(step, {{3, 7, 7}, {1, 2, 2}}));
  EXPECT_EQ(store->bytes_read.exchange(0), chunks[3].size);
  ASSERT_TRUE(read(step, {{1, 0, 0}, {2, 512, 512}, {5, 1, 1}}));
  EXPECT_EQ(store->bytes_read, chunks[1].size + chunks[6].size);
}

TEST_F(Read, RefusesCellsOutsideTheFieldAndArraysOfAnotherSize) {
  const Step step = publish({.name = "f", .shape = {4, 4, 4}});
  for (const Selection& cells :
       {Selection{{0, 0, 1}, {1, 1, 4}}, Selection{{4, 0, 0}, {1, 1, 1}}, Selection{{}, {1, 1, 3}, {1, 1, 2}},
        Selection{{}, {1, 1, 1}, {1, 0, 1}}, Selection{{0, 0, 1}, {1, 1, 2}, {1, 1, UINT64_MAX}}}) {
    EXPECT_EQ(code_of(read(step, cells)), Code::kInvalid);
  }
  EXPECT_EQ(code_of(step.read(step.manifest().fields[0], Box{{}, {1, 1, 1}}, FreshBuffer(8).bytes)),
            Code::kInvalid);
}

TEST_F(Read, TellsDamageFromDeletion) {
  const Step step = publish({.name = "f", .shape = {4, 4, 4}});
  ASSERT_TRUE(store->remove(layout::step_file(reader.run("sim")->id(), 0, "all.pack")));
  EXPECT_EQ(code_of(read(step, {{}, {1, 1, 1}})), Code::kCorrupt);
  ASSERT_TRUE(remove_steps(*reader.run("sim"), 1));
  EXPECT_THAT(read(step, {{}, {1, 1, 1}}).error().message, HasSubstr("has been deleted"));
}

TEST_F(Read, WaitsPastDeletedStepsAndEndsWithTheRun) {
  RunWriter writer = small_run("a", -10, 3);
  const tp::Run run = reader.run("sim").value();
  EXPECT_EQ(run.wait(INT64_MIN, 0ms), -10);
  EXPECT_EQ(run.wait(-9, 0ms), 0);
  ASSERT_TRUE(remove_steps(run, 10));
  EXPECT_EQ(run.wait(-10, 0ms), 10);
  EXPECT_EQ(code_of(run.wait(11, 1ms)), Code::kTimeout);
  EXPECT_EQ(code_of(run.wait(INT64_MAX, 0ms)), Code::kTimeout);
  writer.publish(3, 0);
  writer.close();
  EXPECT_EQ(run.wait(11, 0ms), 20);
  EXPECT_EQ(code_of(run.wait(21, 1h)), Code::kClosed);
}

TEST_F(Read, ANewerRunTakesOverTheTimelineOnceItPublishes) {
  small_run("z", 0, 5, 1);
  RunWriter second = small_run("b", 20, 0, 2);
  EXPECT_THAT(timeline(), ElementsAre("z0", "z10", "z20", "z30", "z40"));
  second.publish(0, 0);
  EXPECT_THAT(timeline(), ElementsAre("z0", "z10", "b20"));
  ASSERT_TRUE(remove_steps(*reader.run("sim"), 30));
  EXPECT_THAT(timeline(), ElementsAre("z0", "z10"));

  small_run("c", 10, 1, 3).close();
  EXPECT_THAT(timeline(), ElementsAre("z0", "c10"));
  const tp::Run restart = reader.run("sim", "c").value();
  ASSERT_TRUE(remove_run(restart));
  EXPECT_THAT(timeline(), ElementsAre("z0"));
  ASSERT_TRUE(restore_older_runs(restart));
  EXPECT_THAT(timeline(), ElementsAre("z0", "z10"));
}

}  // namespace
}  // namespace tp::testing
