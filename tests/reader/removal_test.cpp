#include "reader/removal.hpp"

#include "fixture.hpp"

namespace tp::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Removal = WithStore;

TEST_F(Removal, OldStepsGoAndUnpublishedOnesStay) {
  RunWriter writer = small_run("0", 0, 3);
  writer.pack("open.pack", {writer.record(3, 0, 0)});
  const tp::Run run = reader.run("sim").value();
  EXPECT_EQ(remove_steps(run, 11)->steps, 2);
  EXPECT_THAT(*run.steps(), ElementsAre(20));
  EXPECT_EQ(remove_steps(run, INT64_MAX)->steps, 1);
  EXPECT_THAT(*list_published(*store, run.id()), ElementsAre(false, false, false));
  EXPECT_EQ(store->list(layout::steps_folder(run.id()))->size(), 1);
  EXPECT_EQ(store->list(layout::step_folder(run.id(), 3))->size(), 1);
}

TEST_F(Removal, AnOpenRunIsLeftWhole) {
  small_run("0", 0, 2);
  EXPECT_EQ(code_of(remove_run(*reader.run("sim"))), Code::kInvalid);
  EXPECT_THAT(*reader.run("sim")->steps(), ElementsAre(0, 10));
}

TEST_F(Removal, ACrashAtAnyPointLeavesListedStepsReadableAndCanBeResumed) {
  constexpr int kChanges = 8;  // Three tombstones, four packs and the mark.
  for (int allowed = 0; allowed < kChanges; ++allowed) {
    const std::string id = std::to_string(allowed);
    RunWriter writer = small_run(id, 0, 3);
    writer.pack("open.pack", {writer.record(3, 0, 0)});
    writer.close();
    store->changes_left = allowed;
    ASSERT_FALSE(remove_run(*reader.run("sim", id)));
    store->changes_left = INT64_MAX;

    const tp::Run run = reader.run("sim", id).value();
    const std::vector<int64_t> listed = run.steps().value();
    for (const int64_t number : listed) {
      const Step step = run.step(number).value();
      EXPECT_TRUE(step.read(**step.field("f"), Box{{}, {3, 5, 10}}, FreshBuffer(600).bytes));
    }
    ASSERT_TRUE(remove_run(run));
    EXPECT_THAT(*store->list(layout::steps_folder(run.id())), IsEmpty());
    EXPECT_THAT(*reader.simulations(), IsEmpty());
    EXPECT_EQ(code_of(reader.run("sim", id)), Code::kNotFound);
    EXPECT_EQ(store->create(layout::declaration(run.id()), {}), false);
    EXPECT_EQ(store->create(layout::manifest(run.id(), 2), {}), false);
    EXPECT_EQ(run.closed(), true);
  }
}

}  // namespace
}  // namespace tp::testing
