#include "results/reader/removal.hpp"

#include <condition_variable>
#include <mutex>

#include "common/store/claims.hpp"
#include "fixture.hpp"
#include "results/reader/series.hpp"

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
  EXPECT_THAT(*list_steps(*store, run.info()),
              ElementsAre(StepState::kDeleted, StepState::kDeleted, StepState::kDeleted));
  EXPECT_EQ(store->list(layout::steps_folder(run.id()))->size(), 1);
  EXPECT_EQ(store->list(layout::step_folder(run.id(), 3))->size(), 1);
}

// A folder takes a block, which a full disk lacks.
TEST_F(Removal, NeedsNoFolderAndKeepsOneMark) {
  small_run("0", 0, 3);
  store->has_room_for_folders = false;
  const tp::Run run = reader.run("sim").value();
  for (const int64_t before : {1, 11}) ASSERT_TRUE(remove_steps(run, before));
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator(folder / layout::run_folder(run.id())))
    names.push_back(entry.path().filename());
  EXPECT_THAT(names, ::testing::UnorderedElementsAre("declaration", "intact", "manifests", "steps",
                                                     "deleted-000000000000-000000000002"));
}

TEST_F(Removal, OfStepsWithGapsListsTheMarksOnce) {
  small_run("0", 0, 40);
  const tp::Run run = reader.run("sim").value();
  std::vector<StepRange> steps;
  for (StepIndex step = 0; step < 40; step += 2) steps.push_back({step, step + 1});
  store->entries_listed = 0;
  EXPECT_EQ(remove_published(run, steps, false)->steps, 20);
  EXPECT_LT(store->entries_listed, 40);
  EXPECT_EQ(run.steps()->size(), 20);
}

// A pack's removal fails unless that of each other step's begins while it waits.
class GatheringRemovals final : public WatchedStore {
 public:
  static constexpr size_t kSteps = 4;
  using WatchedStore::WatchedStore;

  [[nodiscard]] size_t calls_at_once() const override { return kSteps; }
  Result<> remove(const std::string& key) override {
    std::unique_lock lock(mutex_);
    if (key.ends_with(layout::kPackSuffix)) {
      if (++packs_ == kSteps) gathered_.notify_all();
      if (!gathered_.wait_for(lock, std::chrono::seconds(30), [this] { return packs_ >= kSteps; }))
        return fail(Code::kTimeout, "the removals take turns");
    }
    return WatchedStore::remove(key);
  }
  Result<bool> create(const std::string& key, const Buffers& contents) override {
    const std::scoped_lock lock(mutex_);  // The base class counts changes.
    return WatchedStore::create(key, contents);
  }

 private:
  std::mutex mutex_;
  std::condition_variable gathered_;
  size_t packs_ = 0;
};

TEST_F(Removal, OfSeveralStepsGoesSideBySideWhereTheStoreAllows) {
  constexpr StepIndex kSteps = GatheringRemovals::kSteps;
  const RunId id = small_run("0", 0, kSteps + 1).id();
  uint64_t bytes = 0;
  for (StepIndex step = 0; step < kSteps; ++step)
    bytes += store->list(layout::step_folder(id, step))->front().size;
  const tp::Run run = Reader(std::make_shared<GatheringRemovals>(folder)).run("sim").value();
  const StepRange steps{0, kSteps};
  const Result<Removed> removed = remove_published(run, {&steps, 1}, true);
  ASSERT_TRUE(removed) << removed.error().message;
  EXPECT_EQ(removed->bytes, bytes);
  EXPECT_EQ(store->list(layout::steps_folder(id))->size(), 1);
  EXPECT_TRUE(read_whole(run, 10 * kSteps));
}

TEST_F(Removal, MakesAnExportBeginAgain) {
  small_run("0", 0, 3);
  std::vector<int64_t> taken;
  EXPECT_TRUE(with_series(reader, {"sim"}, [&](const Series& series) {
    const TimelinePart& part = series.parts.front();
    taken = part.steps;
    EXPECT_TRUE(remove_steps(part.run, 1));
    return part.run.listed_step(taken.front()).map([](const Step& /*step*/) {});
  }));
  EXPECT_THAT(taken, ElementsAre(10, 20));
}

TEST_F(Removal, WhatIsStoredSoFarGoesAndLaterStepsAreRead) {
  RunWriter writer = small_run("0", 0, 2);
  writer.pack("open.pack", {writer.record(2, 0, 0)});
  const tp::Run run = reader.run("sim").value();
  EXPECT_EQ(remove_stored_so_far(run)->steps, 2);
  EXPECT_THAT(*store->list(layout::steps_folder(run.id())), IsEmpty());
  writer.publish(2, 2);
  EXPECT_THAT(*run.steps(), ElementsAre(20));
  EXPECT_TRUE(read_whole(run, 20));
}

TEST_F(Removal, AnOpenRunIsLeftWhole) {
  small_run("0", 0, 2);
  EXPECT_EQ(code_of(remove_run(*reader.run("sim"))), Code::kInvalid);
  EXPECT_THAT(*reader.run("sim")->steps(), ElementsAre(0, 10));
}

TEST_F(Removal, ACrashAtAnyPointLeavesListedStepsReadableAndCanBeResumed) {
  constexpr int kChanges = 10;  // Three tombstones, four packs and three marks.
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
    for (const int64_t number : listed) EXPECT_TRUE(read_whole(run, number));
    ASSERT_TRUE(remove_run(run));
    EXPECT_THAT(*store->list(layout::steps_folder(run.id())), IsEmpty());
    EXPECT_THAT(*reader.simulations(), IsEmpty());
    EXPECT_EQ(code_of(reader.run("sim", id)), Code::kNotFound);
    EXPECT_EQ(store->create(layout::declaration(run.id()), {}), false);
    EXPECT_EQ(store->create(layout::manifest(run.id(), 2), {}), false);
    EXPECT_EQ(run.closed(), true);
  }
}

TEST_F(Removal, FreesAStoreThatTakesNoWriteWhereverItIsInterrupted) {
  constexpr int kChanges = 6;  // The intact mark twice, and four packs.
  for (int allowed = 0; allowed <= kChanges; ++allowed) {
    RunWriter writer = small_run(std::to_string(allowed), 0, 3);
    writer.pack("second.pack", {writer.record(1, 0, 1)});
    writer.pack("third.pack", {writer.record(1, 0, 1)});
    writer.publish(1, 1, [](Manifest& manifest) { manifest.files.emplace_back("second.pack"); });
    const tp::Run run = reader.run("sim", writer.id().run).value();
    const Step opened = run.step(0).value();
    store->full = true;
    store->changes_left = allowed;
    EXPECT_EQ(remove_steps(run, 11).has_value(), allowed == kChanges);
    store->changes_left = INT64_MAX;
    const std::vector<int64_t> listed = run.steps().value();
    EXPECT_EQ(run.wait(0, {}), listed.front());
    for (const int64_t number : {0, 10, 20}) {
      EXPECT_EQ(code_of(read_whole(run, number)),
                std::ranges::count(listed, number) > 0 ? std::nullopt : std::optional(Code::kNotFound));
    }

    EXPECT_TRUE(remove_steps(run, 11)->unrecorded);
    EXPECT_THAT(*run.steps(), ElementsAre(20));
    EXPECT_EQ(code_of(opened.read(**opened.field("f"), Box{{}, {3, 5, 10}}, FreshBuffer(600).bytes)),
              Code::kNotFound);
    EXPECT_EQ(store->list(layout::steps_folder(run.id()))->size(), 1);

    store->full = false;
    EXPECT_EQ(store->create(layout::manifest(run.id(), 1), {}), false);
    for (const int64_t before : {1, 11}) {
      EXPECT_FALSE(remove_steps(run, before)->unrecorded);
      EXPECT_THAT(*run.steps(), ElementsAre(20));
    }
    ASSERT_TRUE(store->remove(layout::step_file(run.id(), 2, "all.pack")));
    EXPECT_EQ(code_of(read_whole(run, 20)), Code::kCorrupt);
  }
}

TEST_F(Removal, LeavesAMarkThatFindsNoRoomToTheNext) {
  small_run("r", 0, 3);
  const tp::Run run = reader.run("sim", "r").value();
  store->full = true;
  ASSERT_TRUE(remove_steps(run, 1));
  store->full = false;
  store->full_for = layout::intact(run.id());
  EXPECT_TRUE(remove_steps(run, 11));
  EXPECT_THAT(*run.steps(), ElementsAre(20));
  EXPECT_FALSE(store->read_all(layout::intact(run.id())));
  store->full_for.clear();
  EXPECT_TRUE(remove_steps(run, 11));
  EXPECT_TRUE(store->read_all(layout::intact(run.id())));
}

TEST_F(Removal, ARunWithNoIntactMarkKeepsItsOtherStepsWholeInAFullStore) {
  RunWriter writer = small_run("0", 0, 2);
  writer.put(layout::declaration(writer.id()),
             {wrap(FileKind::kRunInfo, RunInfo{reader.run("sim")->declaration()})});
  ASSERT_TRUE(store->remove(layout::intact(writer.id())));
  const tp::Run run = reader.run("sim").value();
  store->full = true;
  EXPECT_TRUE(remove_steps(run, 1).value().unrecorded);
  EXPECT_TRUE(read_whole(run, 10));
  ASSERT_TRUE(store->remove(layout::step_file(run.id(), 1, "all.pack")));
  EXPECT_EQ(code_of(read_whole(run, 10)), Code::kCorrupt);
}

class EarlierRun : public WithStore {
 protected:
  tp::Run declare_as_earlier_releases_did() {
    writer.put(layout::declaration(id),
               {wrap(FileKind::kRunInfo, RunInfo{reader.run("sim")->declaration()})});
    EXPECT_TRUE(store->remove(layout::intact(id)));
    return reader.run("sim").value();
  }
  void park(uint64_t generation, const PoolName& by) {
    writer.put(layout::ledger(id, generation), {wrap(FileKind::kLedgerSnapshot, LedgerSnapshot{.pool = by})});
  }
  void claim(uint64_t generation) {
    writer.put(layout::claim(id, generation), {wrap(FileKind::kClaim, pool)});
  }
  Currency currency() { return currency_of(*store, id, read_newest_snapshot(*store, id).value()).value(); }
  void expect_that_a_loss_is_damage(StepIndex step) {
    ASSERT_TRUE(store->remove(layout::step_file(id, step, "all.pack")));
    EXPECT_EQ(code_of(read_whole(run, run.declaration().step_number(step))), Code::kCorrupt);
  }

  const RunId id{"sim", "0", uid_of_earlier_run({"sim", "0"})};
  const PoolName pool{"id", "place"};
  RunWriter writer = small_run("0", 0, 3, 1, id.uid);
  const tp::Run run = declare_as_earlier_releases_did();
};

TEST_F(EarlierRun, WithASnapshotIsFreedAndStaysItsPools) {
  claim(0);
  park(2, pool);
  for (const bool full : {true, false}) {
    store->full = full;
    EXPECT_EQ(remove_steps(run, 1)->unrecorded.has_value(), full);
    EXPECT_THAT(*run.steps(), ElementsAre(10, 20));
    EXPECT_EQ(code_of(read_whole(run, 0)), Code::kNotFound);
    EXPECT_EQ(currency(), Currency::kSuperseded);
  }
  expect_that_a_loss_is_damage(1);
}

TEST_F(EarlierRun, WithNoSnapshotKeepsItsClaim) {
  claim(0);
  store->full = true;
  EXPECT_THAT(remove_steps(run, 1)->unrecorded->message, ::testing::HasSubstr("they read as damaged"));
  EXPECT_EQ(currency(), Currency::kSuperseded);
  EXPECT_THAT(*store->list(layout::step_folder(id, 0)), IsEmpty());
  EXPECT_EQ(code_of(read_whole(run, 0)), Code::kCorrupt);
  store->full = false;
  ASSERT_TRUE(remove_steps(run, 1));
  EXPECT_THAT(*run.steps(), ElementsAre(10, 20));
  expect_that_a_loss_is_damage(1);
}

TEST_F(EarlierRun, ThatNeverHadAFirstClaimHasNoClearedSteps) {
  park(2, {});
  expect_that_a_loss_is_damage(0);
  claim(2);
  park(4, pool);
  writer.put(layout::free(id, 4), {});
  expect_that_a_loss_is_damage(0);
}

TEST_F(Removal, AWholeRunLeavesAFullStoreAndIsHiddenOnceThereIsRoom) {
  small_run("0", 0, 3).close();
  const tp::Run run = reader.run("sim").value();
  store->full = true;
  EXPECT_EQ(code_of(remove_run(run)), Code::kUnavailable);
  EXPECT_THAT(*store->list(layout::steps_folder(run.id())), IsEmpty());
  EXPECT_THAT(*run.steps(), IsEmpty());
  store->full = false;
  EXPECT_TRUE(remove_run(run));
  EXPECT_THAT(*reader.simulations(), IsEmpty());
}

}  // namespace
}  // namespace tp::testing
