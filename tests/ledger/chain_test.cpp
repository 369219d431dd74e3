#include "helper/ledger/chain.hpp"

#include <gtest/gtest.h>

#include "common/store/claims.hpp"
#include "fake/files.hpp"
#include "format/samples.hpp"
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
    return epoch;
  }
  void resume() { run.ledger = create_epoch(files, run, next(EpochKind::kOpen, first)).value(); }
  void put_away(EpochKind kind, const LedgerSnapshot& snapshot = {}) {
    run.ledger = next(kind, first);
    EXPECT_TRUE(write_snapshot(files, id, run.ledger.snapshot, snapshot));
    EXPECT_TRUE(record_epoch(files, id, run.ledger));
  }
  Currency currency() { return currency_of(files, id, read_newest_snapshot(files, id).value()).value(); }
  size_t marks() { return list_notes(files, {}).value().present.size(); }

  const RunId id{"jet", "0", RunUid{7}};
  const PoolName first{"1", "in /first"};
  const PoolName second{"2", "in /second"};
  RunEntry run{sample_declaration()};
  sim::Files files;
  uint64_t ids = 0;
};

TEST_F(Chain, OneOfTwoPoolsGetsAParkedRun) {
  const Epoch mine = next(EpochKind::kOpen, first);
  EXPECT_EQ(create_epoch(files, run, mine)->id, mine.id);
  EXPECT_EQ(create_epoch(files, run, next(EpochKind::kOpen, second))->id, mine.id);
  EXPECT_EQ(recall_run(files, id, second).error().code, Code::kConflict);
  run.ledger = mine;
  put_away(EpochKind::kParked);
  EXPECT_EQ(recall_run(files, id, second)->ledger.number, 2);
}

TEST_F(Chain, AnOpeningOfThisReleaseHasNoEpochWithoutItsId) {
  resume();
  put_away(EpochKind::kParked);
  Epoch abandoned = successor_of(next(EpochKind::kOpen, first), EpochKind::kOpen, false);
  abandoned.opened_id = {};  // As 0.3.0 wrote it.
  Epoch opening = next(EpochKind::kOpen, first);
  opening.opened_id = opening.id;
  run.ledger = create_epoch(files, run, opening).value();
  EXPECT_EQ(lineage_of(files, id, abandoned).value(), Lineage::kAbandoned);
  EXPECT_FALSE(abandoned.outranks(run.ledger));
  EXPECT_EQ(lineage_of(files, id, next(EpochKind::kOpen, first)).value(), Lineage::kOwn);
}

TEST_F(Chain, ASnapshotDecidesNothing) {
  resume();
  ASSERT_TRUE(write_snapshot(files, id, 2, {}));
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

TEST_F(Chain, ALongerCopyTakesNothingThatAnotherHasLeftAside) {
  resume();
  put_away(EpochKind::kParked);
  const Epoch others = next(EpochKind::kOpen, first);
  ASSERT_TRUE(files.put(aside(id, layout::epoch(id, others.number)), {wrap(FileKind::kEpoch, others)}));
  resume();
  put_away(EpochKind::kParked);
  EXPECT_TRUE(recall_run(files, id, first));
  const std::string key = layout::manifest(id, 0);
  ASSERT_TRUE(files.put(aside(id, key), {wrap(FileKind::kManifest, 0)}));
  EXPECT_FALSE(recall_run(files, id, first));
  EXPECT_FALSE(files.has(key));
}

TEST_F(Chain, PacksThatRepeatAnAbandonedAttemptsRecordsBarNothing) {
  resume();
  put_away(EpochKind::kParked);
  Epoch abandoned = successor_of(next(EpochKind::kOpen, first), EpochKind::kParked, false);
  abandoned.id = ConfigId{++ids};
  ASSERT_TRUE(record_epoch(files, id, abandoned));
  ASSERT_TRUE(files.put(aside(id, layout::step_file(id, 1, "1.pack")), {}));
  EXPECT_EQ(recall_run(files, id, first).value().ledger.number, 2);
}

TEST_F(Chain, AnEarlierReleasesRunGoesOnOnlyIfItWasLeftFree) {
  ASSERT_TRUE(write_snapshot(files, id, 4, {.pool = first}));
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
