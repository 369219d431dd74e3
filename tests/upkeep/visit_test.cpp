// A visit meets a crash, a rival or an `rm` at each of its calls to the store in turn.
#include "helper/upkeep/visit.hpp"

#include <gmock/gmock.h>

#include "common/store/keys.hpp"
#include "helper/upkeep/share.hpp"
#include "reader/run_writer.hpp"
#include "results/reader/removal.hpp"

namespace tp::upkeep {
namespace {

class InterruptedStore final : public Store {
 public:
  Result<> put(const std::string& key, const Buffers& contents) override {
    return enter().map([&] { files[key] = join(contents); });
  }
  Result<bool> create(const std::string& key, const Buffers& contents) override {
    return enter().map([&] { return files.emplace(key, join(contents)).second; });
  }
  Result<Buffer> read(const std::string& key, uint64_t offset, uint64_t size) override {
    return enter().and_then([&]() -> Result<Buffer> {
      if (!files.contains(key)) return fail(Code::kNotFound, "no {}", key);
      return Buffer(std::string(files.at(key).text().substr(offset, size)));
    });
  }
  Result<std::vector<StoreEntry>> list(const std::string& folder) override {
    return enter().map([&] {
      std::vector<StoreEntry> entries;
      for (const auto& [key, bytes] : files) {
        if (!key.starts_with(folder + '/')) continue;
        const auto names = split(std::string_view(key).substr(folder.size() + 1), '/');
        entries.push_back({std::string(names.front()), bytes.size(), names.size() > 1});
      }
      tidy_listing(entries);
      return entries;
    });
  }
  Result<> remove(const std::string& key) override {
    return enter().map([&] { files.erase(key); });
  }
  Result<> sync(const std::string& /*folder*/) override { return enter(); }

  std::map<std::string, Buffer> files;
  int64_t calls_before = -1;
  std::function<void(InterruptedStore&)> interruption;
  bool is_down = false;

 private:
  Result<> enter() {
    if (calls_before-- == 0) interruption(*this);
    return is_down ? fail(Code::kUnavailable, "crashed") : Result<>();
  }
};

const RunId kJet{"jet", "0", RunUid{7}};

// Gives the visits' problems.
std::string catch_up(Store& store) {
  VisitReport report{.has_moved = true};
  std::string problems;
  while (report.has_moved && !report.is_over) {
    Visit visit(store, note_name(kJet), kJet);
    visit.begin();
    while (const WindowPlan* plan = visit.next_window())
      visit.publish(plan->shares.empty() ? WindowResult() : compute_share(store, share_of(*plan, 0)), {});
    report = visit.end({});
    problems += report.problem;
  }
  return problems;
}

tp::Run run_in(Store& store, const RunId& id) { return borrow_run(store, read_run_info(store, id).value()); }

std::vector<float> means_in(Store& store) {
  const tp::Run windows = run_in(store, {"jet.over2", "0"});
  EXPECT_EQ(windows.closed(), true);
  std::vector<float> means;
  const std::vector<int64_t> numbers = windows.steps().value();
  for (const int64_t number : numbers) {
    const Step step = windows.step(number).value();
    const auto cell = std::as_writable_bytes(std::span(&means.emplace_back(), 1));
    EXPECT_TRUE(step.read(*step.field("u_mean").value(), Box{{}, {1, 1, 1}}, cell));
  }
  return means;
}

// The first cell is 14, 28, 56, 112 and 224 in the five steps. Gives every outcome.
std::set<std::vector<float>> means_after(const std::function<void(InterruptedStore&)>& interruption) {
  InterruptedStore written;
  const FieldSpec field{.name = "u", .shape = {2, 3, 4}, .over_time = {{2}, true}};
  testing::RunWriter writer(written, {.id = kJet, .fields = {field}});
  for (StepIndex step = 0; step < 5; ++step) writer.publish(step, int64_t{2} << step);
  writer.close();
  std::set<std::vector<float>> outcomes;
  for (int64_t calls = 0;; ++calls) {
    SCOPED_TRACE(calls);
    InterruptedStore store = written;
    store.calls_before = calls;
    store.interruption = interruption;
    const std::string problem = catch_up(store);
    if (store.calls_before >= 0) return outcomes;
    EXPECT_EQ(std::exchange(store.is_down, false) ? catch_up(store) : problem, "");
    outcomes.insert(means_in(store));
    EXPECT_THAT(store.list(layout::steps_folder(kJet)).value(), ::testing::IsEmpty());
    EXPECT_THAT(store.list(kUpkeepNotes).value(), ::testing::IsEmpty());
  }
}

const std::vector<float> kMeans{21, 84, 224};

TEST(Visit, GoesOnAfterACrashAnywhere) {
  EXPECT_EQ(means_after([](InterruptedStore& store) { store.is_down = true; }), std::set{kMeans});
}

TEST(Visit, BearsARivalThatOvertakesItAnywhere) {
  EXPECT_EQ(means_after([](InterruptedStore& store) { EXPECT_EQ(catch_up(store), ""); }), std::set{kMeans});
}

TEST(Visit, CountsAStepThatIsBeingDeletedWhollyOrNotAtAll) {
  const auto rm = [](InterruptedStore& store) { EXPECT_TRUE(remove_steps(run_in(store, kJet), 3)); };
  EXPECT_EQ(means_after(rm), (std::set<std::vector<float>>{{112, 224}, {21, 112, 224}, kMeans}));
}

}  // namespace
}  // namespace tp::upkeep
