#include "store/claims.hpp"

#include <atomic>

#include "fixtures.hpp"
#include "format/layout.hpp"

namespace tp {
namespace {

class Claims : public ::testing::Test {
 protected:
  StoredSnapshot park(uint64_t generation, const PoolName& pool) {
    const LedgerSnapshot snapshot{.pool = pool};
    must(store_->put(layout::ledger(run_, generation), {wrap(FileKind::kLedgerSnapshot, snapshot)}));
    return {generation, snapshot};
  }
  bool refused(const PoolName& pool, const PoolName& holder) {
    return fails_with(claim_run(*store_, run_, pool, 0), Code::kConflict, holder.place);
  }

  const RunId run_{"jet", "0"};
  const PoolName first_{"1", "in /first"};
  const PoolName second_{"2", "in /second"};
  ScratchFolder scratch_;
  std::unique_ptr<Store> store_ = must(open_store(scratch_.path));
};

TEST_F(Claims, OneOfManyPoolsGetsARun) {
  std::atomic<int> winners = 0;
  at_once(8, [&](int pool) { winners += claim_run(*store_, run_, {std::to_string(pool)}, 0) ? 1 : 0; });
  EXPECT_EQ(winners, 1);
}

TEST_F(Claims, ASnapshotWhoseHandoverMayHaveLostIsNotFree) {
  const StoredSnapshot snapshot = park(2, first_);
  EXPECT_TRUE(refused(second_, first_));
  EXPECT_EQ(must(currency_of(*store_, run_, snapshot)), Currency::kSuperseded);
  must(free_run(*store_, run_, 2));
  EXPECT_EQ(must(currency_of(*store_, run_, snapshot)), Currency::kCurrent);
  must(claim_run(*store_, run_, second_, 0));
  EXPECT_TRUE(refused(first_, second_));
}

TEST_F(Claims, APoolWithANewKeyResumesWhatItsEtcdHasParked) {
  park(2, first_);
  EXPECT_EQ(must(claim_run(*store_, run_, second_, 2)).newest.generation, 2);
}

TEST_F(Claims, ASnapshotOfTheFirstReleaseGoesToTheFirstPoolThatAsks) {
  const auto old_form = std::tuple(StepIndex{7}, std::vector<SavedBlock>());
  must(store_->put(layout::ledger(run_, 2), {wrap(FileKind::kLedgerSnapshot, old_form)}));
  EXPECT_EQ(must(currency_of(*store_, run_, must(read_newest_snapshot(*store_, run_)))), Currency::kUnknown);
  EXPECT_EQ(must(claim_run(*store_, run_, second_, 0)).newest.snapshot.published, 7);
  EXPECT_TRUE(refused(first_, second_));
}

TEST_F(Claims, ALateClaimForALiveLedgerLeavesANewerSnapshotFree) {
  must(claim_live_run(*store_, run_, first_, 3));
  EXPECT_TRUE(refused(second_, first_));
  park(4, first_);
  must(free_run(*store_, run_, 4));
  must(claim_live_run(*store_, run_, first_, 3));
  must(claim_run(*store_, run_, second_, 0));
}

}  // namespace
}  // namespace tp
