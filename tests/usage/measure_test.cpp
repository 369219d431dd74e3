#include "common/usage/measure.hpp"

#include <fstream>
#include <sstream>

#include "common/format/layout.hpp"
#include "common/store/deletions.hpp"
#include "common/store/forwarding_store.hpp"
#include "common/store/results.hpp"
#include "common/usage/user_settings.hpp"
#include "format/samples.hpp"
#include "store/fixtures.hpp"

namespace tp {
namespace {

class ListedStore final : public ForwardingStore {
 public:
  explicit ListedStore(const std::string& folder) : inner_(must(open_store(folder))) {}
  mutable std::atomic<size_t> calls = 0;

 private:
  [[nodiscard]] Result<Store*> target() const override {
    ++calls;
    return inner_.get();
  }
  std::unique_ptr<Store> inner_;
};

class Measure : public testing::Test {
 protected:
  static constexpr StepIndex kSteps = 70;
  static constexpr size_t kFewCalls = 10;

  Measure() {
    for (StepIndex step = 0; step < kSteps; ++step) {
      put(layout::step_file(id, step, "a.pack"), 1000 + step);
      put(layout::manifest(id, step), 10);
    }
  }

  RunId declare(RunUid uid) {
    RunInfo info{sample_declaration(), "ann"};
    info.declaration.id.uid = uid;
    const RunId run = must(declare_with_uid(store, info)).declaration.id;
    must(take_over_name(store, run, [] { return true; }));
    return run;
  }

  void put(const std::string& key, size_t bytes) const {
    std::filesystem::create_directories(scratch / folder_of(key));
    std::ofstream(scratch / key) << std::string(bytes, 'x');
  }

  [[nodiscard]] uint64_t on_disk() const {
    uint64_t bytes = 0;
    for (const auto& file : std::filesystem::recursive_directory_iterator(scratch / layout::home_folder(id)))
      bytes += file.is_regular_file() ? file.file_size() : 0;
    return bytes;
  }

  uint64_t measure(Duration later = 1s) {
    store.calls = 0;
    how.now += later;
    how.before = must(measure_simulation(store, id.name, how));
    return how.before.at(id.run)->bytes;
  }

  void settle() {
    how.writes_tallies = true;
    for (int survey = 0; survey < 4; ++survey) measure(kSettlingTime);
  }

  void delete_step(StepIndex step) {
    must(mark_deleted(store, id, {step, step + 1}));
    put(layout::manifest(id, step), 0);
    must(store.remove(layout::step_file(id, step, "a.pack")));
  }

  ScratchFolder scratch;
  ListedStore store{scratch.path};
  RunId id = declare(RunUid{7});
  Measuring how;
};

TEST_F(Measure, ListsAPublishedStepOnlyUntilItHasSettled) {
  put(layout::step_file(id, 3, "surplus.pack"), 5000);
  EXPECT_EQ(measure(), on_disk());
  measure();
  put(layout::step_file(id, 900, "never-complete.pack"), 7000);
  EXPECT_EQ(measure(), on_disk());
  EXPECT_LE(store.calls, kFewCalls);
  put(layout::step_file(id, 900, "more.pack"), 7000);
  must(store.remove(layout::step_file(id, 3, "surplus.pack")));
  EXPECT_EQ(measure(kSettlingTime), on_disk());
}

TEST_F(Measure, ATallySparesANewcomerTheListingsAndHidesNoDeletion) {
  settle();
  delete_step(40);
  how = {};
  EXPECT_EQ(measure(), on_disk());
  EXPECT_LE(store.calls, kFewCalls);

  put(layout::run_folder(id) + "/tally", 99);
  how = {};
  EXPECT_EQ(measure(), on_disk());
}

TEST_F(Measure, AQuietRunCostsOneListingUntilAStepIsDeleted) {
  settle();
  how.runs_in_use.emplace();
  EXPECT_EQ(measure(), on_disk());
  EXPECT_EQ(store.calls, 2U);
  delete_step(0);
  EXPECT_EQ(measure(), on_disk());
  EXPECT_LE(store.calls, kFewCalls);
}

TEST_F(Measure, CountsAQuietRunAndTheOneThatTakesOverItsName) {
  settle();
  how.runs_in_use.emplace();
  measure();
  put(layout::step_file(declare(RunUid{8}), 0, "a.pack"), 5000);
  measure();
  ASSERT_EQ(how.before.size(), 2U);
  const uint64_t pointer = must(store.read_all(layout::pointer(id, 1))).size();
  EXPECT_EQ(how.before.begin()->second->bytes + how.before.rbegin()->second->bytes + pointer, on_disk());
}

TEST_F(Measure, GoesOnWhereItsListingsRanOut) {
  how.most_step_listings = 20;
  EXPECT_LT(measure(), on_disk());
  for (int turn = 0; turn < 7 && is_partial(how.before); ++turn) measure();
  EXPECT_FALSE(is_partial(how.before));
  EXPECT_EQ(how.before.at(id.run)->bytes, on_disk());
}

TEST_F(Measure, CountsARunWithADamagedDeclarationForTheOwnerOfItsName) {
  must(store.put(layout::owner(id.name), {wrap(FileKind::kOwner, std::string("ann"))}));
  put(layout::declaration(id), 5);
  EXPECT_EQ(measure(), on_disk());
  EXPECT_EQ(how.before.at(id.run)->owner, "ann");
}

TEST(StoredUsage, Version1StillOpens) {
  const auto stored = [](const char* name) {
    std::ifstream file(std::filesystem::path(STORED_FILES) / name, std::ios::binary);
    return Buffer((std::ostringstream() << file.rdbuf()).str());
  };
  EXPECT_EQ(must(unwrap<Quota>(FileKind::kQuota, stored("ann-1.quota").span())).store_bytes, 100'000'000U);
  const RunTally tally = must(unwrap<RunTally>(FileKind::kTally, stored("jet-1.tally").span()));
  EXPECT_EQ(tally.steps.size(), 70U);
  EXPECT_EQ(tally.steps.at(69).bytes, 1069U);
  EXPECT_EQ(tally.steps.at(69).manifest_bytes, 10U);
}

}  // namespace
}  // namespace tp
