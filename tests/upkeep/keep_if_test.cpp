// A run with `keep_if` against a twin that keeps everything, with a fault at each call to the store in turn.
#include <gmock/gmock.h>

#include <mutex>

#include "common/store/forwarding_store.hpp"
#include "results/reader/removal.hpp"
#include "results/reader/summaries.hpp"
#include "results/reader/summary_table.hpp"
#include "upkeep/interrupted_store.hpp"

namespace tp::upkeep {
namespace {

const RunId kStorm{"storm", "0", RunUid{11}};
const RunId kDerivedStorm{"storm.derived", "0"};
// The least cell of `u` is 7 times the seed. Step 3 has a NaN.
constexpr std::array<int64_t, 6> kSeeds{1, 9, 2, 1, 3, 2};
constexpr const char* kCondition = "min(half) > 20";
const std::vector<int64_t> kKept{1, 3};
constexpr const char* kPicture = "slice-z.png";

Declaration storm(std::string keep_if, const Expiry& rule = {}) {
  return {.id = kStorm,
          .fields = {{.name = "u", .shape = {2, 3, 4}, .over_time = {{2}}}},
          .expiry = rule,
          .derived = {{"u / 2", {.name = "half", .dimensions = 1, .shape = {1, 1, 1}, .unstored = true}}},
          .keep_if = std::move(keep_if)};
}

// Each step has a picture of its own, and is published a second after the one before.
void publish_steps(InterruptedStore& store, const Declaration& run, StepRange steps) {
  testing::RunWriter writer(store, run);
  for (StepIndex step = steps.from; step < steps.to; ++step) {
    const Buffer picture(fmt::format("picture {}", step));
    writer.put(layout::step_file(kStorm, step, "a.attachments"), {picture});
    writer.publish(step, kSeeds[step % kSeeds.size()], [&](Manifest& manifest) {
      manifest.published_unix_ms = 1000 * static_cast<int64_t>(step);
      manifest.files.emplace_back("a.attachments");
      FieldResult& field = manifest.fields.front();
      field.attachments = {{kPicture, 1, 0, picture.size(), checksum(picture.span())}};
      if (step != 3) return;
      field.stats = {.nan_count = 24};
    });
  }
}

// The first step is dropped already, so that later summaries take its file in.
InterruptedStore closed_storm(const Declaration& run) {
  InterruptedStore store;
  publish_steps(store, run, {0, 2});
  EXPECT_EQ(visit_while_it_moves(store, kStorm, {}), "");
  publish_steps(store, run, {2, kSeeds.size()});
  testing::RunWriter(store, run).close();
  return store;
}

std::string sight_of_summary(Store& store, int64_t number) {
  const Result<Step> step = step_or_summary(run_in(store, kStorm), number);
  if (!step) return step.error().message;
  const FieldResult& field = *step->field("u").value();
  return describe(step->spec(field), field)["analysis"].dump() +
         std::string(step->attachment(field, kPicture).value().text());
}

const std::vector<std::string>& sights_of_twin() {
  static const std::vector<std::string> sights = [] {
    InterruptedStore twin = closed_storm(storm(""));
    std::vector<std::string> all(kSeeds.size());
    for (size_t step = 0; step < all.size(); ++step)
      all[step] = sight_of_summary(twin, static_cast<int64_t>(step));
    return all;
  }();
  return sights;
}

// It looks at a copy, in which no fault is set up.
void expect_nothing_lost(const InterruptedStore& faulty, int64_t first = 0) {
  InterruptedStore store;
  store.files = faulty.files;
  const std::vector<int64_t> there = run_in(store, kStorm).steps().value();
  for (int64_t step = first; step < std::ssize(kSeeds); ++step) {
    EXPECT_EQ(sight_of_summary(store, step), sights_of_twin()[step]);
    if (std::ranges::count(there, step) > 0) continue;
    EXPECT_THAT(kKept, ::testing::Not(::testing::Contains(step)));
    EXPECT_TRUE(run_in(store, kDerivedStorm).step(step));
    EXPECT_TRUE(run_in(store, {"storm.over2", "0"}).step(step / 2 * 2));
  }
  EXPECT_TRUE(check_summaries(run_in(store, kStorm)));
}

void at_each_call(const std::function<void(InterruptedStore&)>& fault,
                  const std::function<void(InterruptedStore&)>& check) {
  const InterruptedStore written = closed_storm(storm(kCondition));
  for (int64_t calls = 0; !::testing::Test::HasFailure(); ++calls) {
    SCOPED_TRACE(calls);
    InterruptedStore store = written;
    store.calls_before = calls;
    store.interruption = fault;
    visit_while_it_moves(store, kStorm, {});
    if (store.calls_before >= 0) return;
    check(store);
  }
}

void expect_just_the_right_steps(InterruptedStore& store) {
  expect_nothing_lost(store);
  store.is_down = store.is_full = false;
  EXPECT_EQ(visit_while_it_moves(store, kStorm, {}), "");
  expect_nothing_lost(store);
  EXPECT_EQ(run_in(store, kStorm).steps().value(), kKept);
  EXPECT_EQ(store.list(layout::steps_folder(kStorm)).value().size(), kKept.size());
}

TEST(KeepIf, KeepsJustTheRightStepsWhicheverCallFails) {
  at_each_call([](InterruptedStore& store) { store.fails_once = true; }, expect_just_the_right_steps);
}

TEST(KeepIf, KeepsJustTheRightStepsAfterACrashAnywhere) {
  at_each_call([](InterruptedStore& store) { store.is_down = true; }, expect_just_the_right_steps);
}

TEST(KeepIf, KeepsJustTheRightStepsIfTheStoreFillsAnywhere) {
  at_each_call([](InterruptedStore& store) { store.is_full = true; }, expect_just_the_right_steps);
}

TEST(KeepIf, KeepsJustTheRightStepsIfARivalOvertakesItAnywhere) {
  at_each_call([](InterruptedStore& store) { EXPECT_EQ(visit_while_it_moves(store, kStorm, {}), ""); },
               expect_just_the_right_steps);
}

TEST(KeepIf, KeepsAStepWhoseDerivedStepWasDeletedBeforeItWasRead) {
  InterruptedStore store = closed_storm(storm(kCondition));
  Visit visit(store, note_name(kStorm), kStorm);
  visit.begin();
  while (const WindowPlan* plan = visit.next_window())
    visit.publish(compute_share(store, share_of(*plan, 0)), {});
  ASSERT_TRUE(remove_steps(run_in(store, kDerivedStorm), 5));
  EXPECT_THAT(visit.end({}).doubt, ::testing::HasSubstr("no derived step"));
  EXPECT_EQ(run_in(store, kStorm).steps().value(), (std::vector<int64_t>{1, 2, 3, 4}));
}

TEST(KeepIf, TellsInLaterVisitsTooWhyItCouldNotBeEvaluated) {
  InterruptedStore store = closed_storm(storm("time > 3"));
  Visit visit(store, note_name(kStorm), kStorm);
  visit.begin();
  EXPECT_THAT(visit.end({}).doubt, ::testing::StartsWith("step 0 is kept"));
}

TEST(KeepIf, KeepsAStepWhosePictureIsDamaged) {
  InterruptedStore store = closed_storm(storm(kCondition));
  store.files.at(layout::step_file(kStorm, 4, "a.attachments")) = Buffer(std::string("picture ?"));
  EXPECT_THAT(visit_while_it_moves(store, kStorm, {}), ::testing::HasSubstr("damaged"));
  EXPECT_TRUE(run_in(store, kStorm).step(4));
}

TEST(Summaries, StayDeletedWhereverRmOvertakesAVisit) {
  at_each_call([](InterruptedStore& store) { EXPECT_TRUE(remove_steps(run_in(store, kStorm), 3)); },
               [](InterruptedStore& store) {
                 EXPECT_EQ(visit_while_it_moves(store, kStorm, {}), "");
                 expect_nothing_lost(store, 4);
                 for (const int64_t step : {0, 1, 2})
                   EXPECT_THAT(sight_of_summary(store, step), ::testing::HasSubstr("has been deleted"));
               });
}

TEST(Summaries, LeaveNoFileWhereverTheRunsDeletionOvertakesAVisit) {
  at_each_call([](InterruptedStore& store) { EXPECT_TRUE(remove_run(run_in(store, kStorm))); },
               [](InterruptedStore& store) { EXPECT_EQ(has_summary_files(store, kStorm), false); });
}

// A reader has several threads, and an InterruptedStore bears only one.
class ReadInTurns final : public ForwardingStore {
 public:
  explicit ReadInTurns(Store& store) : store_(store) {}

  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    const std::lock_guard lock(mutex_);
    return store_.read(key, offset, size);
  }
  Result<std::vector<StoreEntry>> list(const std::string& folder) override {
    const std::lock_guard lock(mutex_);
    return store_.list(folder);
  }

 private:
  [[nodiscard]] Result<Store*> target() const override { return &store_; }

  Store& store_;
  std::mutex mutex_;
};

TEST(Summaries, AreAllReadWhereverAVisitOvertakesTheirReader) {
  const InterruptedStore written = closed_storm(storm(kCondition));
  for (int64_t calls = 0;; ++calls) {
    SCOPED_TRACE(calls);
    InterruptedStore store = written;
    ReadInTurns in_turns(store);
    const tp::Run run = run_in(in_turns, kStorm);
    store.calls_before = calls;
    store.interruption = [](InterruptedStore& same) {
      EXPECT_EQ(visit_while_it_moves(same, kStorm, {}), "");
    };
    EXPECT_EQ(describe_summaries(run, "u").value()["min"].dump(), R"([7.0,63.0,14.0,"NaN",21.0,14.0])");
    if (store.calls_before >= 0) return;
  }
}

std::vector<std::string> summary_files_in(const InterruptedStore& store) {
  std::vector<std::string> keys;
  for (const auto& [key, bytes] : store.files) {
    if (key.find("/summaries/") != std::string::npos && !bytes.empty()) keys.push_back(key);
  }
  return keys;
}

TEST(Summaries, OfStepsThatGoOneByOneTakeFewFiles) {
  const Declaration run{
      .id = kStorm, .fields = {{.name = "u", .shape = {2, 3, 4}}}, .expiry = {.keep_last = 1}};
  InterruptedStore store;
  for (StepIndex step = 0; step < 200; ++step) {
    publish_steps(store, run, {step, step + 1});
    ASSERT_EQ(visit_while_it_moves(store, kStorm, {}), "");
    ASSERT_LE(summary_files_in(store).size(), 8);
  }
  EXPECT_EQ(describe_summaries(run_in(store, kStorm), "u").value()["step"].size(), 200);
  EXPECT_THAT(sight_of_summary(store, 77), ::testing::EndsWith("picture 77"));
}

TEST(Summaries, ExpireWhenTheirStepsWouldHaveByAge) {
  InterruptedStore store = closed_storm(storm(kCondition, {.after_seconds = 10}));
  for (const int64_t first : {0, 1, 3, 5}) {
    const int64_t now = 9500 + 1000 * first;
    EXPECT_EQ(visit_while_it_moves(store, kStorm, {now, now, 3}), "");
    expect_nothing_lost(store, first);
    EXPECT_EQ(describe_summaries(run_in(store, kStorm), "u").value()["step"].front(), first);
  }
  EXPECT_EQ(visit_while_it_moves(store, kStorm, {15'000, 15'000, 3}), "");
  EXPECT_EQ(run_in(store, kStorm).deleted(), true);
  EXPECT_THAT(summary_files_in(store), ::testing::IsEmpty());
}

TEST(Summaries, ThatAreLostOrDamagedAreAnError) {
  InterruptedStore written = closed_storm(storm(kCondition));
  ASSERT_EQ(visit_while_it_moves(written, kStorm, {}), "");
  const std::string key = summary_files_in(written).at(0);
  const std::string bytes(written.files.at(key).text());
  for (size_t at = 0; at <= bytes.size(); at += at + 7 < bytes.size() ? 7 : 1) {
    InterruptedStore store = written;
    std::string changed = bytes;
    changed[at] ^= at < bytes.size() ? 1 : 0;
    store.files.at(key) = Buffer(changed);
    if (at == bytes.size()) store.files.erase(key);
    const Result<> checked = check_summaries(run_in(store, kStorm));
    ASSERT_TRUE(!checked && checked.error().code == Code::kCorrupt) << at;
  }
}

}  // namespace
}  // namespace tp::upkeep
