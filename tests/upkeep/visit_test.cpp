// A visit meets a crash, a rival or a user's command at each of its calls to the store in turn.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "common/store/continuation.hpp"
#include "common/store/step_digests.hpp"
#include "results/reader/decisions.hpp"
#include "results/reader/removal_order.hpp"
#include "upkeep/interrupted_store.hpp"

namespace tp::upkeep {
namespace {

const RunId kJet{"jet", "0", RunUid{7}};

std::string catch_up(Store& store) { return visit_while_it_moves(store, kJet, {}); }

std::vector<float> means_in(Store& store) {
  const tp::Run windows = run_in(store, {"jet.over2", "0"});
  EXPECT_EQ(windows.closed(), true);
  std::vector<float> means;
  const std::vector<int64_t> numbers = windows.steps().value();
  means.reserve(numbers.size());
  for (const int64_t number : numbers) means.push_back(first_cell(windows.step(number).value(), "u_mean"));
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

InterruptedStore with_three_steps(const OverTime& wish, const Expiry& rule) {
  InterruptedStore store;
  testing::RunWriter writer(
      store, {.id = kJet, .fields = {{.name = "u", .shape = {2, 3, 4}, .over_time = wish}}, .expiry = rule});
  for (StepIndex step = 0; step < 3; ++step) writer.publish(step, 1);
  writer.close();
  return store;
}

using Sight = std::pair<std::vector<int64_t>, bool>;
Sight sight_of(const tp::Run& run) { return {run.steps().value(), run.deleted().value()}; }

// What the run shows once `command` has returned must stay. Gives every such sight.
std::set<Sight> sights_after(const InterruptedStore& written, const RunId& name,
                             const std::function<void(const tp::Run&)>& command) {
  std::set<Sight> sights;
  for (int64_t calls = 0;; ++calls) {
    SCOPED_TRACE(calls);
    InterruptedStore store = written;
    std::optional<Sight> sight;
    store.calls_before = calls;
    store.interruption = [&](InterruptedStore& /*same*/) {
      if (!read_run_info(store, name)) return;
      const tp::Run run = run_in(store, name);
      command(run);
      EXPECT_TRUE(settle_deeds_of_run(store, run.id()));
      sights.insert(sight.emplace(sight_of(run)));
    };
    visit_while_it_moves(store, kJet, {5000, 5000, 3});
    if (store.calls_before >= 0) return sights;
    const Sight now = sight_of(run_in(store, name));
    EXPECT_EQ(sight.value_or(now), now);
    EXPECT_THAT(store.list(".upkeep/decisions").value(), ::testing::IsEmpty());
  }
}

TEST(Visit, DeletesNothingOnceItsRuleIsWithdrawn) {
  const auto never = [](const tp::Run& run) { EXPECT_TRUE(set_expiry_of_run(run.store(), kJet, {{}, 1})); };
  EXPECT_EQ(sights_after(with_three_steps({}, {.after_seconds = 1}), kJet, never),
            (std::set<Sight>{{{0, 1, 2}, false}, {{}, false}, {{}, true}}));
}

TEST(Visit, HeedsAWithdrawalForWhichItsOwnDeletionHasMadeRoom) {
  InterruptedStore store = with_three_steps({}, {.after_seconds = 1});
  store.is_full = true;
  store.calls_before = 0;
  store.interruption = [](InterruptedStore& same) {
    same.is_full = same.files.contains(layout::step_file(kJet, 0, "all.pack"));
    same.calls_before = same.is_full ? 0 : -1;
    EXPECT_TRUE(same.is_full || set_expiry_of_run(same, kJet, {{}, 1}));
  };
  visit_while_it_moves(store, kJet, {5000, 5000, 3});
  EXPECT_EQ(sight_of(run_in(store, kJet)), Sight({1, 2}, false));
}

TEST(Visit, AddsNoWindowOnceTheyAreClosed) {
  const auto close = [](const tp::Run& run) { EXPECT_TRUE(mark_closed(run.store(), run.id(), {})); };
  EXPECT_EQ(sights_after(with_three_steps({{2}, true}, {}), {"jet.over2", "0"}, close),
            (std::set<Sight>{{{}, false}, {{0}, false}, {{0, 2}, false}}));
}

TEST(Visit, LeavesAMovedRunAndItsNamesakeAlone) {
  const InterruptedStore written = with_three_steps({{2}, true}, {.after_seconds = 1});
  for (int64_t calls = 0;; ++calls) {
    SCOPED_TRACE(calls);
    InterruptedStore store = written;
    store.calls_before = calls;
    store.interruption = [](InterruptedStore& same) {
      same.move_folder("jet/0", "archive/0");
      const Declaration next =
          normalize({.id = {"jet", "0", RunUid{8}}, .fields = {{.name = "u", .shape = {2, 3, 4}}}}).value();
      testing::RunWriter writer(same, declare_run(same, {next}).value().declaration);
      for (StepIndex step = 0; step < 3; ++step) writer.publish(step, 5);
    };
    visit_while_it_moves(store, kJet, {5000, 5000, 3});
    if (store.calls_before >= 0) return;
    const tp::Run namesake = run_in(store, kJet.by_name());
    ASSERT_EQ(sight_of(namesake), Sight({0, 1, 2}, false));
    for (const int64_t step : {0, 1, 2}) EXPECT_EQ(first_cell(namesake.step(step).value(), "u"), 35);
  }
}

TEST(Visit, TakesNoWindowOfAnotherCopyForItsOwn) {
  InterruptedStore store = with_three_steps({{2}, true}, {.keep_last = 1});
  InterruptedStore backup = store;
  ASSERT_EQ(catch_up(store), "");
  store.move_folder("jet", "first-attempt");
  store.files.merge(backup.files);
  EXPECT_THAT(catch_up(store), ::testing::HasSubstr("another copy"));
  EXPECT_EQ(sight_of(run_in(store, kJet)), Sight({0, 1, 2}, false));
  store.move_folder("jet/0", "jet/1");
  EXPECT_EQ(visit_while_it_moves(store, {"jet", "1", kJet.uid}, {}), "");
  EXPECT_EQ(sight_of(run_in(store, {"jet.over2", "1"})), Sight({0, 2}, false));
}

// The run was backed up after two steps, and had six. The copy is put in its place, and gets `more` others.
InterruptedStore restored_in_place(const OverTime& wish, const Expiry& rule, StepIndex more) {
  const Declaration declaration{
      .id = kJet, .fields = {{.name = "u", .shape = {2, 3, 4}, .over_time = wish}}, .expiry = rule};
  InterruptedStore store;
  InterruptedStore copy;
  testing::RunWriter first(store, declaration);
  testing::RunWriter second(copy, declaration);
  for (StepIndex step = 0; step < 6; ++step) first.publish(step, 1);
  for (StepIndex step = 0; step < 2 + more; ++step) second.publish(step, step < 2 ? 1 : 3);
  EXPECT_EQ(catch_up(store), "");
  store.move_folder("jet", "first-attempt");
  store.files.merge(copy.files);
  return store;
}

TEST(Visit, KeepsTheLastStepsOfARunThatWasRestored) {
  InterruptedStore store = restored_in_place({}, {.after_seconds = 1, .keep_last = 1}, 0);
  EXPECT_EQ(visit_while_it_moves(store, kJet, {5000, 5000, 3}), "");
  EXPECT_EQ(sight_of(run_in(store, kJet)), Sight({1}, false));
}

TEST(Visit, NoticesARestoreAfterWhichTheRunHasGoneOn) {
  InterruptedStore store = restored_in_place({{2, 0, 0, 8}, true}, {}, 6);
  EXPECT_THAT(catch_up(store), ::testing::HasSubstr("another copy"));
  EXPECT_EQ(sight_of(run_in(store, kJet)).first.size(), 8);
}

TEST(Visit, LeavesNoGapInWindowsThatWereRestored) {
  for (const StepIndex steps : {4, 5}) {
    InterruptedStore store;
    InterruptedStore backup;
    const FieldSpec field{.name = "u", .shape = {2, 3, 4}, .over_time = {{2}, true}};
    testing::RunWriter writer(store, {.id = kJet, .fields = {field}});
    for (StepIndex step = 0; step < steps; ++step) {
      writer.publish(step, int64_t{2} << step);
      ASSERT_EQ(catch_up(store), "");
      if (step == 1) backup = store;
    }
    store.move_folder("jet.over2", "newer");
    std::erase_if(backup.files, [](const auto& file) { return !file.first.starts_with("jet.over2/"); });
    store.files.merge(backup.files);
    writer.close();
    EXPECT_THAT(catch_up(store), ::testing::HasSubstr("lacks the windows"));
    EXPECT_EQ(sight_of(run_in(store, {"jet.over2", "0"})), Sight({0}, false));
    store.move_folder("jet.over2", "older");
    store.move_folder("newer", "jet.over2");
    EXPECT_EQ(catch_up(store), "");
    EXPECT_EQ(means_in(store), (steps == 4 ? std::vector<float>{21, 84} : kMeans));
  }
}

TEST(Visit, FollowsARuleThatRelease030HasSetLast) {
  InterruptedStore store = with_three_steps({}, {});
  for (const RunRule& rule : {RunRule{{}, 1}, RunRule{{.keep_last = 1}, 2}})
    ASSERT_TRUE(set_expiry_of_run(store, kJet, rule));
  EXPECT_EQ(unwrap<Expiry>(FileKind::kExpiry, store.files.at(layout::run_folder(kJet) + "/expiry").span()),
            Expiry{.keep_last = 1});
  store.files.at(layout::run_folder(kJet) + "/expiry") = wrap(FileKind::kExpiry, Expiry());
  EXPECT_EQ(catch_up(store), "");
  EXPECT_EQ(sight_of(run_in(store, kJet)), Sight({0, 1, 2}, false));
}

TEST(Visit, FindsAnEarlierReleasesWindowsUnderTheRunsFormerName) {
  InterruptedStore store = with_three_steps({{3}}, {});
  ASSERT_EQ(catch_up(store), "");
  RunInfo earlier = run_in(store, kJet).info();
  earlier.knows_nesting = false;
  store.files.at(layout::declaration(kJet)) = wrap(FileKind::kRunInfo, earlier);
  store.move_folder(layout::run_folder(kJet) + "/windows", "never-written");
  store.move_folder("jet/0", "jet/1");
  EXPECT_EQ(visit_while_it_moves(store, {"jet", "1", kJet.uid}, {}), "");
  EXPECT_THAT(store.list("jet.over3/1").value(), ::testing::IsEmpty());
}

TEST(Visit, WritesNothingOfAWindowWhereAllMayRead) {
  const auto spy = [](InterruptedStore& store) {
    for (const auto& [key, bytes] : store.files)
      EXPECT_FALSE(key.starts_with('.') && bytes.text().find("u_mean") != std::string_view::npos) << key;
  };
  EXPECT_EQ(means_after(spy), std::set{kMeans});
}

TEST(Visit, SaysThatClosedWindowsKeepItFromCountingTheLastSteps) {
  InterruptedStore store = with_three_steps({{2}, true}, {.keep_last = 1});
  Visit(store, note_name(kJet), kJet).begin();
  ASSERT_TRUE(mark_closed(store, run_in(store, {"jet.over2", "0"}).id(), {}));
  EXPECT_THAT(catch_up(store), ::testing::HasSubstr("jet.over2 is closed"));
}

TEST(Visit, HandsARenamedRunOn) {
  InterruptedStore store = with_three_steps({{2}}, {});
  store.move_folder("jet/0", "jet/1");
  EXPECT_EQ(catch_up(store), "");
  EXPECT_EQ(has_file(store, note_key(note_name({"jet", "1", kJet.uid}))), true);
}

TEST(Visit, KnowsWindowsWithoutReceiptsByTheStepsThatThePoolDeleted) {
  InterruptedStore store = with_three_steps({{3}}, {.keep_last = 1});
  ASSERT_EQ(catch_up(store), "");
  store.move_folder("jet.over3", "archive");
  store.move_folder(layout::run_folder(kJet) + "/windows", "never-written");
  for (const StepIndex step : {0, 1})
    store.files.at(layout::digests(kJet, step)) = wrap(FileKind::kStepDigests, Digests());
  EXPECT_EQ(catch_up(store), "");
  EXPECT_THAT(store.list("jet.over3").value(), ::testing::IsEmpty());
}

TEST(Visit, LetsALaterStepShowThatOneWithAFalseDateIsOld) {
  InterruptedStore store = with_three_steps({}, {.after_seconds = 1, .keep_last = 1});
  testing::RunWriter(store, run_in(store, kJet).declaration()).publish(0, 1, [](Manifest& manifest) {
    manifest.published_unix_ms = 1'000'000'000;
  });
  EXPECT_EQ(visit_while_it_moves(store, kJet, {5000, 5000, 3}), "");
  EXPECT_EQ(sight_of(run_in(store, kJet)), Sight({2}, false));
}

TEST(Visit, KeepsARunThatHasLostItsLastSnapshot) {
  InterruptedStore store = with_three_steps({}, {.after_seconds = 1});
  ASSERT_TRUE(mark_closed(store, kJet, {.generation = 2, .published = 3}));
  EXPECT_THAT(visit_while_it_moves(store, kJet, {5000, 5000, 3}), ::testing::HasSubstr("last snapshot"));
  EXPECT_EQ(sight_of(run_in(store, kJet)), Sight({}, false));
}

Result<Printout> carry_out(Store& store, const RemoveResults& order) {
  return run_as_seen(store, order.run).and_then([&](const tp::Run& run) {
    return remove_as_ordered(Reader(borrow_store(store)), run, order);
  });
}

Result<SeenRun> see_jet(Store& store, uint8_t purpose) {
  return see_run(Reader(borrow_store(store)), {"jet", {}, purpose},
                 [](const RunId& /*run*/) { return false; });
}

TEST(Order, ThatComesLateReachesNothingNewer) {
  InterruptedStore store;
  testing::RunWriter writer(store, {.id = kJet, .fields = {{.name = "u", .shape = {2, 3, 4}}}});
  writer.publish(0, 1);
  const SeenRun open = see_jet(store, SeeRun::kRemoveSteps).value();
  writer.publish(1, 1);
  writer.close();
  EXPECT_TRUE(carry_out(store, {open, 100}));
  EXPECT_FALSE(carry_out(store, {open}));
  EXPECT_EQ(sight_of(run_in(store, kJet)), Sight({1}, false));

  const SeenRun closed = see_jet(store, SeeRun::kRemoveRun).value();
  store.move_folder("jet", "archive");
  testing::RunWriter(store, {.id = {"jet", "0", RunUid{8}}, .fields = {{.name = "u", .shape = {2, 3, 4}}}})
      .close();
  EXPECT_FALSE(carry_out(store, {closed}));
  EXPECT_EQ(run_in(store, kJet.by_name()).deleted(), false);
}

TEST(Order, ReplacesADamagedRule) {
  InterruptedStore store = with_three_steps({}, {});
  store.files["jet/0/expiry"] = Buffer(std::string("damaged"));
  ASSERT_TRUE(set_expiry_of_run(store, kJet, {{.keep_last = 1}, 2}));
  EXPECT_EQ(catch_up(store), "");
  EXPECT_EQ(sight_of(run_in(store, kJet)), Sight({2}, false));
}

TEST(Order, ThatComesLateBringsNoRuleBack) {
  InterruptedStore store = with_three_steps({}, {});
  const RunRule slip{{.keep_last = 1}, 1};
  ASSERT_TRUE(set_expiry_of_run(store, kJet, slip));
  ASSERT_TRUE(set_expiry_of_run(store, kJet, {{}, 2}));
  EXPECT_TRUE(set_expiry_of_run(store, kJet, slip));
  EXPECT_FALSE(set_expiry_of_run(store, kJet, {slip.expiry, 2}));
  EXPECT_EQ(catch_up(store), "");
  EXPECT_EQ(sight_of(run_in(store, kJet)), Sight({0, 1, 2}, false));
}

TEST(Order, ToRemoveARunCanBeRepeatedAfterACrashAnywhere) {
  InterruptedStore written = with_three_steps({{2}}, {.keep_last = 1});
  ASSERT_EQ(catch_up(written), "");
  const auto remove = [](Store& store) {
    return see_jet(store, SeeRun::kRemoveRun).and_then([&](const SeenRun& run) {
      return carry_out(store, {run});
    });
  };
  for (int64_t calls = 0;; ++calls) {
    SCOPED_TRACE(calls);
    InterruptedStore store = written;
    store.calls_before = calls;
    store.interruption = [](InterruptedStore& same) { same.is_down = true; };
    if (remove(store)) return;
    store.is_down = false;
    std::ignore = remove(store);  // Nothing may be left to do.
    for (const char* folder : {"jet/0/digests", "jet/0/steps", "jet/0/windows/000000000002"})
      EXPECT_THAT(store.list(folder).value(), ::testing::IsEmpty());
  }
}

TEST(Adoption, KeepsTheRuleThatWasSet) {
  InterruptedStore store = with_three_steps({}, {.keep_last = 1});
  ASSERT_TRUE(set_expiry_of_run(store, kJet, {{.keep_last = 9}, 1}));
  const Declaration next =
      continue_run(store, run_in(store, kJet).info(), "next", RunUid{9}).value().declaration;
  EXPECT_EQ(expiry_of_run(store, next).value().expiry.keep_last, 9);
  EXPECT_EQ(has_file(store, note_key(note_name(next.id))), true);
}

}  // namespace
}  // namespace tp::upkeep
