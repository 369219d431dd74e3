// A visit that derives fields meets a crash, a rival or `rm` at each of its calls to the store in turn.
#include <gmock/gmock.h>

#include "results/reader/removal.hpp"
#include "upkeep/interrupted_store.hpp"

namespace tp::upkeep {
namespace {

const RunId kFlow{"flow", "0", RunUid{9}};

Derivation derivation(std::string name, std::string expression, bool is_unstored) {
  return {std::move(expression),
          {.name = std::move(name),
           .dimensions = 1,
           .shape = {1, 1, 1},
           .features_above = 0,
           .pictures = is_unstored,
           .unstored = is_unstored}};
}

// The first cell of `u` is 14 and 28 in the two steps. Gives every outcome.
std::set<std::vector<float>> derived_after(const std::function<void(InterruptedStore&)>& interruption) {
  InterruptedStore written;
  const FieldSpec field{.name = "u", .shape = {2, 3, 4}, .over_time = {{}, true}};
  testing::RunWriter writer(
      written, {.id = kFlow,
                .fields = {field},
                .derived = {derivation("half", "u / 2", false), derivation("slope", "ddx(u)", true)}});
  for (StepIndex step = 0; step < 2; ++step) writer.publish(step, int64_t{2} << step);
  writer.close();
  std::set<std::vector<float>> outcomes;
  for (int64_t calls = 0;; ++calls) {
    SCOPED_TRACE(calls);
    InterruptedStore store = written;
    store.calls_before = calls;
    store.interruption = interruption;
    const std::string problem = visit_while_it_moves(store, kFlow, {});
    if (store.calls_before >= 0) return outcomes;
    EXPECT_EQ(std::exchange(store.is_down, false) ? visit_while_it_moves(store, kFlow, {}) : problem, "");
    const tp::Run derived = run_in(store, {"flow.derived", "0"});
    EXPECT_EQ(derived.closed(), true);
    std::vector<float> cells;
    const std::vector<int64_t> numbers = derived.steps().value();
    for (const int64_t number : numbers) {
      const Step step = derived.step(number).value();
      cells.push_back(static_cast<float>(first_cell<double>(step, "half")));
      const FieldResult& slope = *step.field("slope").value();
      EXPECT_EQ(slope.stats.count, 24);
      EXPECT_TRUE(step.attachment(slope, slope.attachments.at(0).name));
    }
    outcomes.insert(cells);
    EXPECT_THAT(store.list(layout::steps_folder(kFlow)).value(), ::testing::IsEmpty());
    EXPECT_THAT(store.list(kUpkeepNotes).value(), ::testing::IsEmpty());
  }
}

const std::vector<float> kHalves{7, 14};

TEST(Deriving, GoesOnAfterACrashAnywhere) {
  EXPECT_EQ(derived_after([](InterruptedStore& store) { store.is_down = true; }), std::set{kHalves});
}

TEST(Deriving, BearsARivalThatOvertakesItAnywhere) {
  const auto rival = [](InterruptedStore& store) { EXPECT_EQ(visit_while_it_moves(store, kFlow, {}), ""); };
  EXPECT_EQ(derived_after(rival), std::set{kHalves});
}

TEST(Deriving, TakesAStepThatIsBeingDeletedWhollyOrNotAtAll) {
  const auto rm = [](InterruptedStore& store) { EXPECT_TRUE(remove_steps(run_in(store, kFlow), 1)); };
  EXPECT_EQ(derived_after(rm), (std::set<std::vector<float>>{{14}, kHalves}));
}

}  // namespace
}  // namespace tp::upkeep
