// What the pool keeps, against a model that knows only the manual.
#include <gmock/gmock.h>

#include <random>

#include "upkeep/interrupted_store.hpp"

namespace tp::upkeep {
namespace {

// A step is published each second.
struct Model {
  explicit Model(std::mt19937_64& random) {
    steps = 4 + static_cast<int64_t>(random() % 8);
    mean_over = 1 + random() % 4;
    max_over = random() % 7;
    drops = random() % 4 > 0;
    checkpoint_every = 2 + random() % 4;
    for (Expiry& rule : rules) {
      if (random() % 3 > 0) rule.keep_last = random() % 4;
      if (random() % 3 == 0) rule.after_seconds = static_cast<double>(2 + random() % 8);
    }
  }

  [[nodiscard]] bool lasts(int64_t step) const { return !drops || step % checkpoint_every == 0; }

  // Just after the last of `published` steps.
  [[nodiscard]] std::vector<int64_t> kept(int64_t published, bool is_closed) const {
    std::vector<int64_t> kept;
    for (int64_t step = 0; step < published; ++step) {
      uint64_t later = 0;
      for (int64_t other = step + 1; other < published; ++other) later += lasts(other) ? 1 : 0;
      const auto expires = [&](const Expiry& rule) {
        return rule.is_set() && later >= rule.keep_last &&
               static_cast<double>(published - 1 - step) >= rule.after_seconds;
      };
      const auto waits = [&](int64_t length) {
        return !is_closed && length > 0 && (step / length + 1) * length > published;
      };
      if (waits(mean_over) || waits(max_over) || (lasts(step) && std::ranges::none_of(rules, expires)))
        kept.push_back(step);
    }
    return kept;
  }

  int64_t steps;
  uint32_t mean_over;
  uint32_t max_over;
  bool drops;
  uint32_t checkpoint_every;
  Rules rules;
};

class World {
 public:
  explicit World(uint64_t seed) : random_(seed), model_(random_) {
    const FieldSpec field{.name = "u",
                          .shape = {1, 1, 2},
                          .over_time = {{model_.mean_over, 0, 0, model_.max_over}, model_.drops}};
    const FieldSpec checkpoint{.name = "c", .shape = {1, 1, 2}, .every = model_.checkpoint_every};
    declaration_ =
        normalize({.id = {"sea", "a", RunUid{7}}, .fields = {field, checkpoint}, .expiry = model_.rules[0]})
            .value();
    EXPECT_TRUE(set_expiry_of_user(store, "alice", model_.rules[1]));
    EXPECT_TRUE(declare_run(store, {declaration_, "alice", 1}));
  }

  // `before_visit` may set a fault up. Afterwards, just what the model keeps must be left.
  void live(const std::function<void(World&)>& before_visit) {
    while (!is_closed_) {
      go_on();
      if (!is_closed_ && random_() % 2 == 0) continue;
      before_visit(*this);
      visit();
    }
    if (random_() % 2 == 0) {
      store.move_folder("sea/a", "sea/b");
      declaration_.id.run = "b";
    }
    before_visit(*this);
    visit();
    calls_left = std::exchange(store.calls_before, -1);
    store.is_down = store.hides_marks = false;
    EXPECT_EQ(visit(), "");
    EXPECT_EQ(run_in(store, declaration_.id).steps().value(), model_.kept(published_, true));
    check_windows();
  }

  std::string visit() {
    std::string problems = visit_while_it_moves(store, declaration_.id, now());
    for (const RunInfo& windows : list_runs(store, name_of_means()).value_or(std::vector<RunInfo>()))
      problems += visit_while_it_moves(store, windows.declaration.id, now());
    for (const int64_t step : model_.kept(published_, is_closed_)) {
      EXPECT_TRUE(store.files.contains(layout::step_file(declaration_.id, step, "all.pack"))) << step;
      EXPECT_FALSE(store.files.at(layout::manifest(declaration_.id, step)).empty()) << step;
    }
    return problems;
  }

  void lose_note() { store.files.erase(note_key(note_name(declaration_.id))); }

  InterruptedStore store;
  int64_t calls_left = 0;  // Before the fault that was set up last, if it never came.

 private:
  [[nodiscard]] std::string name_of_means() const { return name_of_windows("sea", model_.mean_over); }

  // Each of three clocks is wrong in turn, ahead and behind.
  TimeOfDay now() {
    std::vector<int64_t> clocks(3, 1000 * published_);
    ++looks_;
    clocks[looks_ % 3] += looks_ % 2 == 0 ? 1'000'000 : -1'000'000;
    return agree_on_time(clocks);
  }

  // Faults are for visits alone.
  void go_on() {
    InterruptedStore sound;
    std::swap(sound.files, store.files);
    testing::RunWriter writer(sound, declaration_);
    is_closed_ = published_ == model_.steps;
    if (is_closed_) {
      writer.close();
    } else {
      const int64_t step = published_++;
      writer.publish(step, step,
                     [&](Manifest& manifest) { manifest.published_unix_ms = now().latest_unix_ms; });
    }
    std::swap(sound.files, store.files);
  }

  // Each was published once, from all its steps, and no run of them is left open.
  void check_windows() {
    int64_t count = 0;
    const std::vector<RunInfo> runs = list_runs(store, name_of_means()).value();
    for (const RunInfo& info : runs) {
      const tp::Run run = borrow_run(store, info);
      const auto own = static_cast<int64_t>(count_published(store, run.id()).value());
      count += own;
      EXPECT_TRUE(own == 0 || run.closed() == true);
      const std::vector<int64_t> firsts = run.steps().value();
      for (const int64_t first : firsts) {
        const int64_t last = std::min(first + model_.mean_over, model_.steps) - 1;
        EXPECT_FLOAT_EQ(first_cell(run.step(first).value(), "u_mean"),
                        3.5F * static_cast<float>(first + last));
      }
    }
    EXPECT_EQ(count, (model_.steps + model_.mean_over - 1) / model_.mean_over);
  }

  std::mt19937_64 random_;
  Model model_;
  Declaration declaration_;
  int64_t published_ = 0;
  bool is_closed_ = false;
  uint64_t looks_ = 0;
};

// A seed, and which of the shares of its calls.
class EachCall : public ::testing::TestWithParam<std::tuple<int, int>> {};
constexpr int kSharesOfCalls = 4;

TEST_P(EachCall, HoldsWhicheverCallFails) {
  const auto [seed, share] = GetParam();
  for (int64_t calls = share, left = -1; left < 0 && !HasFailure(); calls += kSharesOfCalls) {
    SCOPED_TRACE(calls);
    World world(seed);
    world.store.calls_before = calls;
    world.store.interruption = [](InterruptedStore& store) { store.fails_once = true; };
    world.live([](World& /*same*/) {});
    left = world.calls_left;
  }
}

INSTANTIATE_TEST_SUITE_P(Model, EachCall,
                         ::testing::Combine(::testing::Range(0, 3), ::testing::Range(0, kSharesOfCalls)));

TEST(Model, HoldsUnderErrorsCrashesRivalsTornListingsAndLostNotes) {
  for (uint64_t seed = 0; seed < 1500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(~seed);
    World(seed).live([&](World& world) {
      if (random() % 5 == 0) world.lose_note();
      world.store.is_down = false;
      world.store.hides_marks = random() % 5 == 0;
      world.store.calls_before = static_cast<int64_t>(random() % 400);
      world.store.interruption = [&world, fault = random() % 3](InterruptedStore& store) {
        store.fails_once = fault == 0;
        store.is_down = fault == 1;
        if (fault == 2) world.visit();
      };
    });
  }
}

}  // namespace
}  // namespace tp::upkeep
