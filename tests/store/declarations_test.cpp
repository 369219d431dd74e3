#include "common/format/layout.hpp"
#include "common/store/results.hpp"
#include "fixtures.hpp"

namespace tp {
namespace {

class RunNames : public ::testing::Test {
 protected:
  static RunInfo run_with(uint64_t uid) { return {{.id = {"jet", "work", RunUid{uid}}, .writers = 1}}; }
  void rename() { std::filesystem::rename(scratch_.path / "jet/work", scratch_.path / "jet/final"); }
  std::vector<std::string> listed() {
    std::vector<std::string> names;
    for (const RunInfo& run : must(list_runs(*store_, "jet"))) names.push_back(run.declaration.id.run);
    return names;
  }
  RunUid current() { return must(identify_run(*store_, {"jet", "work"})).uid; }

  ScratchFolder scratch_;
  std::unique_ptr<Store> store_ = must(open_store(scratch_.path));
};

TEST_F(RunNames, ALateDeclarationIsNoRun) {
  must(declare_run(*store_, run_with(1)));
  rename();
  must(write_declaration(*store_, run_with(2)));
  EXPECT_EQ(listed(), std::vector<std::string>{"final"});
  must(declare_run(*store_, run_with(3)));
  EXPECT_EQ(current(), RunUid{3});
}

TEST_F(RunNames, ALatePointerIsNoRun) {
  const RunInfo late = must(write_declaration(*store_, run_with(1)));
  must(declare_run(*store_, run_with(2)));
  rename();
  must(claim_run_name(*store_, late, true));
  EXPECT_EQ(listed(), std::vector<std::string>{"final"});
  must(declare_run(*store_, run_with(3)));
  EXPECT_EQ(current(), RunUid{3});
  EXPECT_EQ(listed().size(), 2);
}

TEST_F(RunNames, ADeclarationIsConfirmedOnlyByItsOwnPointer) {
  const RunId orphan = must(write_declaration(*store_, run_with(1))).declaration.id;
  EXPECT_TRUE(fails_with(confirm_run_name(*store_, orphan), Code::kUnavailable));
  const RunId named = must(declare_run(*store_, run_with(2))).declaration.id;
  EXPECT_TRUE(fails_with(confirm_run_name(*store_, orphan), Code::kNotFound));
  must(confirm_run_name(*store_, named));
}

TEST_F(RunNames, TheLoserOfARaceGetsTheWinnersRunAndLeavesNothing) {
  const RunInfo loser = must(write_declaration(*store_, run_with(1)));
  must(declare_run(*store_, run_with(2)));
  EXPECT_EQ(must(claim_run_name(*store_, loser, true)).declaration.id.uid, RunUid{2});
  EXPECT_TRUE(must(store_->list(layout::run_folder(loser.declaration.id))).empty());
}

TEST_F(RunNames, ALateTakeOverFindsItsNumberTaken) {
  const RunId first = must(declare_run(*store_, run_with(1))).declaration.id;
  const RunId late = must(declare_with_uid(*store_, run_with(2))).declaration.id;
  const RunId next = must(declare_with_uid(*store_, run_with(3))).declaration.id;
  bool was_due = false;
  const auto is_due = [&] {
    if (std::exchange(was_due, true)) return false;
    must(take_over_name(*store_, next, [] { return true; }));
    return true;
  };
  EXPECT_TRUE(fails_with(take_over_name(*store_, late, is_due), Code::kConflict));
  EXPECT_EQ(current(), next.uid);
  EXPECT_EQ(listed(), (std::vector<std::string>{"work~0000000000000001", "work"}));
  EXPECT_FALSE(must(is_in_store(*store_, first)));
  EXPECT_EQ(layout::run_folder(must(find_listed_run(*store_, {"jet", listed().front()})).declaration.id),
            layout::run_folder(first));
}

TEST_F(RunNames, ADamagedPointerDoesNotBringBackAnEarlierRun) {
  must(declare_run(*store_, run_with(1)));
  const RunId next = must(declare_with_uid(*store_, run_with(2))).declaration.id;
  must(take_over_name(*store_, next, [] { return true; }));
  must(store_->put(layout::pointer(next, 1), {}));
  EXPECT_TRUE(fails_with(read_run_info(*store_, next.by_name()), Code::kCorrupt));
  EXPECT_TRUE(fails_with(list_runs(*store_, "jet"), Code::kCorrupt));
}

}  // namespace
}  // namespace tp
