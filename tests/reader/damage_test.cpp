// What readers and helpers make of a store in which one file is lost or emptied.
#include <gtest/gtest-spi.h>

#include "fixture.hpp"
#include "helper/node/tidy.hpp"
#include "results/reader/removal.hpp"

namespace tp::testing {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

class Damage : public WithStore {
 protected:
  size_t files_in(StepIndex step) { return store->list(layout::step_folder(id, step))->size(); }
  void lose(const std::string& key) { ASSERT_TRUE(store->remove(key)); }

  RunWriter writer = small_run("a", 0, 4);
  const RunId id = writer.id();
  const tp::Run run = reader.run("sim").value();
};

TEST_F(Damage, ALostManifestIsNotTheEndOfItsRun) {
  lose(layout::manifest(id, 1));
  EXPECT_EQ(code_of(run.steps()), Code::kCorrupt);
  EXPECT_EQ(code_of(run.step(10)), Code::kCorrupt);
  EXPECT_EQ(code_of(run.wait(1, 0ms)), Code::kCorrupt);
  EXPECT_EQ(code_of(reader.timeline("sim")), Code::kCorrupt);
  EXPECT_TRUE(run.step(20));
  EXPECT_EQ(code_of(run.step(40)), Code::kNotFound);
  EXPECT_EQ(count_published(*store, id), 4);

  ASSERT_TRUE(remove_steps(run, 11));
  EXPECT_THAT(*run.steps(), ElementsAre(20, 30));
}

TEST_F(Damage, ASnapshotShowsTheLossOfTheLastManifest) {
  writer.snapshot(1, 4, {});
  writer.close();
  lose(layout::manifest(id, 3));
  EXPECT_EQ(code_of(run.steps()), Code::kCorrupt);
  EXPECT_EQ(code_of(run.wait(21, 0ms)), Code::kCorrupt);
}

TEST_F(Damage, TheMarkOfAClosedRunShowsTheLossOfStepsAfterItsSnapshot) {
  writer.snapshot(1, 3, {});
  ASSERT_TRUE(mark_closed(*store, id, {1, 4}));
  lose(layout::manifest(id, 3));
  EXPECT_EQ(code_of(run.steps()), Code::kCorrupt);
}

TEST_F(Damage, ATimelineFailsOnlyForALostStepThatIsPartOfIt) {
  const RunId later = small_run("b", 20, 2, 2).id();
  lose(layout::manifest(id, 2));
  EXPECT_EQ(reader.timeline("sim")->size(), 2);
  lose(layout::manifest(later, 0));
  EXPECT_EQ(code_of(reader.timeline("sim")), Code::kCorrupt);
}

TEST_F(Damage, ALostDeclarationDoesNotBringBackAnOlderRun) {
  const RunId later = small_run("b", 20, 2, 2).id();
  for (const std::string& key : {layout::pointer(later, 0), layout::declaration(later)}) {
    const Buffer bytes = store->read_all(key).value();
    lose(key);
    EXPECT_EQ(code_of(reader.run("sim")), Code::kCorrupt);
    EXPECT_EQ(code_of(reader.timeline("sim")), Code::kCorrupt);
    EXPECT_TRUE(reader.run("sim", "a"));
    writer.put(key, {bytes});
  }
  lose(layout::declaration(later));
  writer.put(layout::deleted(later), {});
  EXPECT_EQ(reader.run("sim").value().id(), id);
}

TEST_F(Damage, AListingThatMissesManifestsLosesNoStep) {
  ASSERT_TRUE(remove_steps(run, 1));
  store->unlisted = {"000000000000", "000000000002"};
  EXPECT_THAT(*run.steps(), ElementsAre(10, 20, 30));
}

TEST_F(Damage, AnEmptiedManifestIsNoDeletion) {
  ASSERT_TRUE(remove_steps(run, 1));
  writer.put(layout::manifest(id, 1), {});
  EXPECT_THAT(*run.steps(), ElementsAre(10, 20, 30));
  EXPECT_EQ(run.wait(0, 0ms), 10);
  EXPECT_EQ(code_of(run.step(10)), Code::kCorrupt);
  EXPECT_EQ(tidy_if_published(*store, {id, 1}), false);
  EXPECT_EQ(files_in(1), 1);
}

TEST_F(Damage, StepsThatWereDeletedWithNoMarkStayDeleted) {
  for (const StepIndex step : {0, 1}) {
    writer.put(layout::manifest(id, step), {});
    lose(layout::step_file(id, step, "all.pack"));
  }
  EXPECT_THAT(*run.steps(), ElementsAre(20, 30));
  EXPECT_EQ(code_of(run.step(10)), Code::kNotFound);
  EXPECT_EQ(tidy_if_published(*store, {id, 1}), false);  // An absence lets no copy go.
}

TEST_F(Damage, ALatePackOfADeletedStepGoes) {
  ASSERT_TRUE(remove_steps(run, 1));
  writer.pack("late.pack", {writer.record(0, 0, 0)});
  EXPECT_EQ(code_of(run.step(0)), Code::kNotFound);
  EXPECT_EQ(tidy_if_published(*store, {id, 0}), true);
  EXPECT_EQ(files_in(0), 0);
}

TEST_F(Damage, ADeletedStepStaysSoIfItsManifestComesBackOrIsLost) {
  const Buffer manifest = store->read_all(layout::manifest(id, 0)).value();
  const Step opened = run.step(0).value();
  ASSERT_TRUE(remove_steps(run, 21));
  writer.put(layout::manifest(id, 0), {manifest});
  writer.publish(1, 1);
  lose(layout::manifest(id, 2));
  EXPECT_THAT(*run.steps(), ElementsAre(30));
  EXPECT_EQ(run.wait(0, 0ms), 30);
  for (const int64_t number : {0, 10, 20}) EXPECT_EQ(code_of(run.step(number)), Code::kNotFound);
  EXPECT_EQ(code_of(opened.read(**opened.field("f"), Box{{}, {3, 5, 10}}, FreshBuffer(600).bytes)),
            Code::kNotFound);
  ASSERT_TRUE(remove_steps(run, 21));
  EXPECT_EQ(files_in(1), 0);
}

TEST_F(Damage, NothingIsTidiedByAManifestThatIsNotTheStepsOwn) {
  for (const StepIndex step : {1, 2, 3}) writer.pack("other.pack", {writer.record(step, 0, 0)});
  writer.put(layout::manifest(id, 1), {store->read_all(layout::manifest(id, 0)).value()});
  writer.publish(2, 2, [](Manifest& manifest) { manifest.fields.front().field = 7; });
  writer.publish(3, 3, [](Manifest& manifest) { manifest.files = {"elsewhere.pack"}; });
  for (const StepIndex step : {1, 2, 3}) {
    std::ignore = tidy_if_published(*store, {id, step});
    EXPECT_EQ(files_in(step), 2) << step;
  }
}

TEST_F(Damage, NeitherALostPackNorALostMarkIsADeletion) {
  lose(layout::step_file(id, 0, "all.pack"));
  EXPECT_EQ(code_of(read_whole(run, 0)), Code::kCorrupt);
  writer.publish(0, 0);
  lose(layout::intact(id));
  EXPECT_THAT(*run.steps(), ElementsAre(0, 10, 20, 30));
  lose(layout::step_file(id, 2, "all.pack"));
  EXPECT_EQ(code_of(read_whole(run, 20)), Code::kCorrupt);
}

TEST_F(Damage, ALostPackBesideADeletionFromAFullStoreIsNoDeletion) {
  for (StepIndex step = 0; step < 4; ++step) ASSERT_EQ(tidy_if_published(*store, {id, step}), true);
  store->full = true;
  ASSERT_TRUE(remove_steps(run, 1));
  ASSERT_THAT(*run.steps(), ElementsAre(10, 20, 30));
  lose(layout::step_file(id, 1, "all.pack"));
  EXPECT_EQ(code_of(read_whole(run, 10)), Code::kCorrupt);
  EXPECT_THAT(*run.steps(), ElementsAre(10, 20, 30));
  ASSERT_TRUE(remove_steps(run, 21));
  EXPECT_THAT(*run.steps(), ElementsAre(30));
}

TEST_F(Damage, WhoeverFindsAStepPublishedMakesTheLossOfItsManifestShow) {
  ASSERT_EQ(tidy_if_published(*store, {id, 3}), true);
  lose(layout::manifest(id, 3));
  EXPECT_EQ(code_of(run.steps()), Code::kCorrupt);
  EXPECT_EQ(code_of(run.step(30)), Code::kCorrupt);
}

}  // namespace
}  // namespace tp::testing
