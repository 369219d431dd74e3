#include "helper/ledger/chain.hpp"

#include <gtest/gtest.h>

#include "common/store/claims.hpp"
#include "common/store/deletions.hpp"
#include "fake/files.hpp"
#include "format/samples.hpp"
#include "helper/ledger/chain_store.hpp"
#include "helper/ledger/earlier_chains.hpp"
#include "helper/ledger/judging.hpp"
#include "helper/ledger/left_runs.hpp"

namespace tp {
namespace {

class Chain : public testing::Test {
 protected:
  Chain() {
    run.declaration.id = id;
    EXPECT_TRUE(declare_run(files, {run.declaration}));
  }

  Epoch next(EpochKind kind, const PoolName& pool) {
    Epoch epoch = successor_of(run.ledger, kind, false);
    epoch.id = ConfigId{++ids};
    epoch.pool = pool;
    epoch.folder = layout::folder_hash(id);
    return epoch;
  }
  void resume() { run.ledger = create_epoch(files, run, next(EpochKind::kOpen, first)).value(); }
  void put_away(EpochKind kind, const LedgerSnapshot& snapshot = {}) {
    run.ledger = next(kind, first);
    EXPECT_TRUE(write_snapshot(files, id, run.ledger, snapshot));
    EXPECT_TRUE(record_epoch(files, id, run.ledger));
  }
  using Backup = std::map<std::string, Buffer>;  // By the keys within the folder.
  Backup back_up(const std::string& folder) {
    Backup backup;
    const std::vector<StoreEntry> entries = files.list(folder).value();
    for (const StoreEntry& entry : entries) {
      const std::string name = '/' + entry.name;
      if (!entry.is_folder) backup[name] = files.read_all(folder + name).value();
      for (const auto& [key, bytes] : entry.is_folder ? back_up(folder + name) : Backup())
        backup[name + key] = bytes;
    }
    return backup;
  }
  Backup back_up() { return back_up(layout::home_folder(id)); }
  void replace(const std::string& folder, const Backup& backup) {
    for (const auto& [key, bytes] : back_up(folder)) EXPECT_TRUE(files.remove(folder + key));
    for (const auto& [key, bytes] : backup) EXPECT_TRUE(files.put(folder + key, {bytes}));
  }
  void put_in_place(const Backup& backup) { replace(layout::home_folder(id), backup); }
  void go_by_name(const std::string& name) {
    id.run = name;
    run = recall_run(files, id, first).value();
  }
  void publish(StepIndex step) {
    EXPECT_TRUE(files.put(layout::manifest(id, step), {wrap(FileKind::kManifest, 0)}));
  }
  testing::AssertionResult is_refused() {
    const Result<RunEntry> found = recall_run(files, id, first);
    if (found) return testing::AssertionFailure() << "it is in epoch " << found->ledger.number;
    return testing::AssertionResult(found.error().code == Code::kConflict &&
                                    found.error().message.find("`tidepool restore`") != std::string::npos)
           << found.error().message;
  }
  // As an earlier release left it in the folder.
  Epoch leave_earlier_link(uint64_t number, EpochKind kind, uint64_t opened) {
    const Epoch link{.number = number,
                     .kind = kind,
                     .snapshot = has_members(kind) ? opened - 1 : number,
                     .follows = number - 1,
                     .opened = opened,
                     .id = ConfigId{++ids},
                     .pool = first,
                     .folder = layout::folder_hash(id)};
    EXPECT_TRUE(files.put(layout::epoch(id, number), {wrap(FileKind::kEpoch, link)}));
    if (link.parked()) leave_earlier_snapshot(number, later_release());
    return link;
  }
  void leave_earlier_snapshot(uint64_t number, const PoolName& pool) {
    const LedgerSnapshot snapshot{.blocks = {{0, 1}}, .pool = pool};
    EXPECT_TRUE(files.put(layout::ledger(id, number), {wrap(FileKind::kLedgerSnapshot, snapshot)}));
  }
  Currency currency() { return currency_of(files, id, read_newest_snapshot(files, id).value()).value(); }
  size_t marks() { return list_notes(files, {}).value().present.size(); }

  RunId id{"jet", "0", RunUid{7}};
  const PoolName first{"1", "in /first"};
  const PoolName second{"2", "in /second"};
  RunEntry run{sample_declaration()};
  sim::Files files;
  uint64_t ids = 0;
};

TEST_F(Chain, AForcedLinkCompetesWithOneThatTheForgottenHaveChosen) {
  resume();
  const auto force = [&] {
    Epoch forced = successor_of(run.ledger, EpochKind::kOpen, true);
    forced.id = ConfigId{++ids};
    return std::pair(forced, create_epoch(files, run, forced).value());
  };
  const Epoch early = next(EpochKind::kOpen, first);
  EXPECT_TRUE(record_epoch(files, id, early));
  EXPECT_EQ(force().second.id, early.id);

  run.ledger = early;
  const Epoch late = next(EpochKind::kOpen, first);
  const auto [forced, winner] = force();
  EXPECT_EQ(winner.id, forced.id);
  EXPECT_TRUE(record_epoch(files, id, late));
  EXPECT_EQ(ChainStore(files, id).head()->id, forced.id);
}

TEST_F(Chain, OneOfTwoPoolsGetsAParkedRun) {
  const Epoch mine = next(EpochKind::kOpen, first);
  EXPECT_EQ(create_epoch(files, run, mine)->id, mine.id);
  EXPECT_EQ(create_epoch(files, run, next(EpochKind::kOpen, second))->id, mine.id);
  EXPECT_EQ(recall_run(files, id, second).error().code, Code::kConflict);
  run.ledger = mine;
  put_away(EpochKind::kParked);
  EXPECT_EQ(recall_run(files, id, second)->ledger.number, 2);
}

TEST_F(Chain, ASnapshotDecidesNothing) {
  resume();
  Epoch parking = next(EpochKind::kParked, first);
  ASSERT_TRUE(write_snapshot(files, id, parking, {}));
  EXPECT_EQ(read_run(files, id)->head.kind, EpochKind::kOpen);
  EXPECT_EQ(currency(), Currency::kSuperseded);
  put_away(EpochKind::kParked);
  EXPECT_EQ(currency(), Currency::kCurrent);
}

TEST_F(Chain, ARunIsMarkedUntilItIsPutAwayWithNothingUnpublished) {
  resume();
  EXPECT_EQ(marks(), 1);
  put_away(EpochKind::kParked, {.blocks = {{0, 1}}});
  EXPECT_EQ(marks(), 1);
  resume();
  EXPECT_EQ(marks(), 1);
  publish(0);
  put_away(EpochKind::kClosed, {.published = 1});
  EXPECT_EQ(marks(), 0);
  EXPECT_EQ(read_closing(files, id).value()->published, 1);
}

TEST_F(Chain, WhatWasParkedWhileTheFolderWasAwayComesBackWithIt) {
  resume();
  const Buffer declaration = files.read_all(layout::declaration(id)).value();
  ASSERT_TRUE(discard_declaration(files, id));
  put_away(EpochKind::kParked, {.blocks = {{0, 1}}});
  EXPECT_FALSE(files.has(layout::epoch(id, 2)));
  EXPECT_EQ(create_epoch(files, run, next(EpochKind::kOpen, first)).error().code, Code::kClosed);
  ASSERT_TRUE(files.put(layout::declaration(id), {declaration}));
  EXPECT_EQ(read_run(files, id)->head.number, 2);
  EXPECT_EQ(read_newest_snapshot(files, id)->snapshot.blocks.size(), 1);
  EXPECT_EQ(currency(), Currency::kCurrent);
}

TEST_F(Chain, AFolderThatReturnsBeforeItsRunIsParkedGetsItsFilesBack) {
  resume();
  const std::string key = layout::manifest(id, 0);
  ASSERT_TRUE(files.put(aside(id, key), {wrap(FileKind::kManifest, 0)}));
  put_away(EpochKind::kParked);
  EXPECT_TRUE(files.has(key));
}

TEST_F(Chain, EveryEarlierBackupIsReadOnlyAndTheLastFolderGoesOn) {
  std::vector<Backup> backups;
  for (StepIndex step = 0; step < 3; ++step) {
    resume();
    ASSERT_TRUE(record_epoch(files, id, run.ledger));
    backups.push_back(back_up());
    publish(step);
    put_away(EpochKind::kParked, {.published = step + 1});
    backups.push_back(back_up());
  }
  for (const Backup& backup : std::span(backups).first(backups.size() - 1)) {
    put_in_place(backup);
    EXPECT_TRUE(is_refused());
    EXPECT_EQ(create_epoch(files, run, next(EpochKind::kOpen, first)).error().code, Code::kClosed);
    EXPECT_TRUE(record_epoch(files, id, run.ledger));  // By a member that wakes late.
    EXPECT_EQ(back_up().size(), backup.size());
  }
  put_in_place(backups.back());
  EXPECT_EQ(recall_run(files, id, first).value().ledger.number, 6);
}

TEST_F(Chain, ALateDriverOpensNoNumberTwice) {
  resume();
  put_away(EpochKind::kParked);
  const Backup backup = back_up();
  const RunEntry seen = run;
  const Epoch late = next(EpochKind::kOpen, first);
  resume();
  const ConfigId decided = run.ledger.id;
  put_away(EpochKind::kParked);
  put_in_place(backup);
  EXPECT_EQ(create_epoch(files, seen, late).value().id, decided);
  EXPECT_TRUE(is_refused());
}

TEST_F(Chain, AFolderThatLacksItsLastStepIsReadOnlyUnlessThatWasDeleted) {
  resume();
  publish(0);
  put_away(EpochKind::kParked, {.published = 1});
  ASSERT_TRUE(files.remove(layout::manifest(id, 0)));
  EXPECT_TRUE(is_refused());
  ASSERT_TRUE(mark_deleted(files, id, StepRange{0, 1}));
  EXPECT_TRUE(recall_run(files, id, first));
}

TEST_F(Chain, AnOfferWhoseDriverHasDiedBarsNothing) {
  resume();
  put_away(EpochKind::kParked);
  ASSERT_TRUE(copy_opening(files, id, next(EpochKind::kOpen, second)));
  EXPECT_EQ(recall_run(files, id, first).value().ledger.number, 2);
  resume();
  EXPECT_EQ(recall_run(files, id, first).value().ledger.id, run.ledger.id);
}

TEST_F(Chain, NoOfferWinsOnceTheOffersAreEnded) {
  resume();
  put_away(EpochKind::kParked, {.blocks = {{0, 1}}});
  const Epoch offer = next(EpochKind::kOpen, first);
  ASSERT_TRUE(end_offers(files, id, run.ledger));
  EXPECT_TRUE(create_epoch(files, run, offer).value().parked());
  run = recall_run(files, id, first).value();
  EXPECT_EQ(read_snapshot(files, id, run.ledger.snapshot).value().votes.size(), 1);
  EXPECT_EQ(currency(), Currency::kCurrent);
  resume();
  EXPECT_EQ(run.ledger.number, 4);
}

TEST_F(Chain, AnIdleFolderGoesOnUnderAnotherNameAndThenUnderItsOwnAgain) {
  resume();
  put_away(EpochKind::kParked);
  const RunEntry before = run;
  const Epoch late = next(EpochKind::kOpen, first);
  replace(layout::home_folder({"jet", "other"}), back_up());
  go_by_name("other");
  resume();
  put_away(EpochKind::kParked, {.blocks = {{0, 1}}});
  replace(layout::home_folder({"jet", "0"}), back_up());
  go_by_name("0");
  EXPECT_EQ(run.ledger.number, 4);
  resume();
  EXPECT_EQ(recall_run(files, id, first).value().ledger.number, 5);
  EXPECT_EQ(read_snapshot(files, id, run.ledger.snapshot).value().votes.size(), 1);
  EXPECT_NE(create_epoch(files, before, late).value().id, late.id);
}

TEST_F(Chain, AnOpenerThatTakesAFolderForNewBeginsNoChainOverItsPast) {
  const RunEntry unopened = run;
  const Epoch late = next(EpochKind::kOpen, first);
  resume();
  put_away(EpochKind::kParked, {.blocks = {{0, 1}}});
  replace(".ledgers", {});
  EXPECT_EQ(create_epoch(files, unopened, late).value().id, run.ledger.id);
  EXPECT_EQ(recall_run(files, id, first).value().ledger.id, run.ledger.id);
}

TEST_F(Chain, ACopyThatHasGoneOnElsewhereDoesNotPassForTheFolder) {
  resume();
  put_away(EpochKind::kParked);
  replace(layout::home_folder({"jet", "other"}), back_up());
  resume();
  put_away(EpochKind::kParked);
  go_by_name("other");
  for (int jobs = 1; jobs <= 2; ++jobs) {
    resume();
    put_away(EpochKind::kParked);
    replace(layout::home_folder({"jet", "0"}), back_up());
    id.run = "0";
    EXPECT_TRUE(is_refused()) << jobs;
    id.run = "other";
  }
}

TEST_F(Chain, WithoutItsChainAnOpenRunStopsAndAnIdleOneGoesOn) {
  resume();
  ASSERT_TRUE(record_epoch(files, id, run.ledger));
  const Backup chain = back_up(".ledgers");
  replace(".ledgers", {});
  EXPECT_TRUE(is_refused());
  replace(".ledgers", chain);
  put_away(EpochKind::kParked, {.blocks = {{0, 1}}});
  replace(".ledgers", {});
  go_by_name("0");
  resume();
  EXPECT_EQ(ChainStore(files, id).snapshot(run.ledger.snapshot).value().blocks.size(), 1);
}

TEST_F(Chain, AClosedChainTakesNoFolderAgain) {
  resume();
  EXPECT_EQ(close_chain(files, id).error().code, Code::kConflict);
  put_away(EpochKind::kParked);
  ASSERT_TRUE(close_chain(files, id));
  ASSERT_TRUE(close_chain(files, id));
  EXPECT_TRUE(is_refused());
  EXPECT_EQ(create_epoch(files, run, next(EpochKind::kOpen, first)).value().kind, EpochKind::kClosed);
}

TEST_F(Chain, AnEarlierReleasesChainGoesOnWithItsMembersOrItsSnapshot) {
  leave_earlier_link(1, EpochKind::kOpen, 1);
  leave_earlier_link(2, EpochKind::kParked, 1);
  const Backup idle = back_up();
  const Epoch open = leave_earlier_link(3, EpochKind::kOpen, 3);
  go_by_name("0");
  EXPECT_EQ(run.ledger.id, open.id);
  put_away(EpochKind::kParked);
  EXPECT_EQ(recall_run(files, id, first).value().ledger.id, run.ledger.id);
  put_in_place(idle);
  EXPECT_TRUE(is_refused());

  replace(".ledgers", {});
  go_by_name("0");
  resume();
  EXPECT_EQ(ChainStore(files, id).head().value().number, 3);
  EXPECT_EQ(ChainStore(files, id).snapshot(2).value().blocks.size(), 1);
}

TEST_F(Chain, AParkedLinkThatLandsLateInABackupDoesNotMakeItCurrent) {
  resume();
  put_away(EpochKind::kParked);
  const Backup earlier = back_up();
  resume();
  put_away(EpochKind::kParked);
  const Backup whole = back_up();
  const Buffer late = files.read_all(layout::epoch(id, 4)).value();
  put_in_place(earlier);
  ASSERT_TRUE(files.put(layout::epoch(id, 4), {late}));
  EXPECT_TRUE(is_refused());

  for (const std::string& lost : {layout::epoch(id, 3), layout::ledger(id, 4)}) {
    put_in_place(whole);
    ASSERT_TRUE(files.remove(lost));
    EXPECT_TRUE(recall_run(files, id, first)) << lost;
  }
}

TEST_F(Chain, APoolOfAnEarlierReleaseThatOpensFirstKeepsTheRun) {
  leave_earlier_link(2, EpochKind::kParked, 1);
  go_by_name("0");
  const Epoch theirs = leave_earlier_link(3, EpochKind::kOpen, 3);
  EXPECT_EQ(create_epoch(files, run, next(EpochKind::kOpen, second)).value().id, theirs.id);
  EXPECT_EQ(recall_run(files, id, second).error().code, Code::kConflict);
}

TEST_F(Chain, WhatAnEarlierReleasePutAsideGoesOnlyToItsOwnFolder) {
  leave_earlier_link(2, EpochKind::kParked, 1);
  const Backup earlier = back_up();
  leave_earlier_link(3, EpochKind::kOpen, 3);
  const Backup own = back_up();
  leave_earlier_link(4, EpochKind::kParked, 3);
  const std::string manifest = layout::manifest(id, 0);
  publish(0);
  for (const std::string& key : {layout::epoch(id, 4), layout::ledger(id, 4), manifest})
    ASSERT_TRUE(files.put(aside(id, key), {files.read_all(key).value()}));
  put_in_place(earlier);
  EXPECT_TRUE(is_refused());
  EXPECT_FALSE(files.has(manifest));
  put_in_place(own);
  EXPECT_EQ(recall_run(files, id, first).value().ledger.number, 4);
  EXPECT_TRUE(files.has(manifest));
  EXPECT_EQ(currency(), Currency::kCurrent);
}

TEST_F(Chain, AnAttemptThatAnEarlierReleaseAbandonedBarsNothing) {
  leave_earlier_link(2, EpochKind::kParked, 1);
  const Backup restored = back_up();
  const Epoch opening = leave_earlier_link(3, EpochKind::kOpen, 3);
  const Epoch parking = leave_earlier_link(4, EpochKind::kParked, 3);
  put_in_place(restored);
  ASSERT_TRUE(files.put(aside(id, layout::epoch(id, 4)), {wrap(FileKind::kEpoch, parking)}));
  ASSERT_TRUE(files.put(aside(id, layout::step_file(id, 1, "1.pack")), {}));
  go_by_name("0");
  EXPECT_EQ(run.ledger.number, 2);
  resume();
  EXPECT_EQ(is_abandoned(files, id, opening).value(), true);
  put_away(EpochKind::kParked);
  EXPECT_EQ(is_abandoned(files, id, parking).value(), true);
}

TEST_F(Chain, AnEarlierReleasesRunGoesOnOnlyIfItWasLeftFree) {
  leave_earlier_snapshot(4, later_release());
  EXPECT_EQ(read_run(files, id).error().code, Code::kConflict);
  ASSERT_TRUE(files.put(layout::free(id, 4), {}));
  EXPECT_EQ(read_run(files, id)->head.snapshot, 4);
  ASSERT_TRUE(files.put(layout::claim(id, 4), {wrap(FileKind::kClaim, first)}));
  EXPECT_EQ(read_run(files, id).error().code, Code::kConflict);
  ASSERT_TRUE(files.put(layout::closed(id), {}));
  EXPECT_EQ(read_run(files, id)->head.kind, EpochKind::kClosed);
}

TEST_F(Chain, ASnapshotOfTheFirstReleaseIsParked) {
  const auto old_form = std::tuple(StepIndex{7}, std::vector<SavedBlock>());
  ASSERT_TRUE(files.put(layout::ledger(id, 2), {wrap(FileKind::kLedgerSnapshot, old_form)}));
  EXPECT_EQ(currency(), Currency::kUnknown);
  EXPECT_EQ(read_snapshot(files, id, read_run(files, id)->head.snapshot)->published, 7);
}

}  // namespace
}  // namespace tp
