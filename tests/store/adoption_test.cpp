#include "store/adoption.hpp"

#include "fixtures.hpp"
#include "format/layout.hpp"

namespace tp {
namespace {

class Adoption : public ::testing::Test {
 protected:
  void SetUp() override {
    must(claim_run(*store_, run_, first_, 0));
    must(store_->put(layout::step_file(run_, 0, "a.pack"), {}));
  }
  Result<> draft(uint64_t generation, const std::string& file = "a.pack") {
    Manifest manifest;
    manifest.files = {file};
    return leave_draft(*store_, run_, 0, generation, {encode_manifest(manifest)});
  }
  StepIndex published() { return must(count_published(*store_, run_)); }

  const RunId run_{"jet", "0"};
  const PoolName first_{"1", "in /first"};
  const PoolName second_{"2", "in /second"};
  ScratchFolder scratch_;
  std::unique_ptr<Store> store_ = must(open_store(scratch_.path));
};

TEST_F(Adoption, PublishesAManifestThatMayBeOnItsWay) {
  must(draft(1));
  must(adopt_run(*store_, run_, second_));
  EXPECT_EQ(published(), 1);
  EXPECT_TRUE(must(check_claim(*store_, run_, second_, 0)).mine);
}

TEST_F(Adoption, ADraftThatComesLaterIsRefusedAndNeverCounts) {
  must(adopt_run(*store_, run_, second_));
  EXPECT_TRUE(fails_with(draft(1), Code::kUnavailable, "adopted"));
  must(adopt_run(*store_, run_, {"3", "in /third"}));
  EXPECT_EQ(published(), 0);
}

TEST_F(Adoption, ASecondOnePublishesTheDraftOfTheFirstAdopter) {
  must(adopt_run(*store_, run_, second_));
  must(draft(kAdoptionLeap + 1));
  must(adopt_run(*store_, run_, first_));
  EXPECT_EQ(published(), 1);
}

TEST_F(Adoption, ADraftThatLacksAFileIsLeft) {
  must(draft(1, "lost.pack"));
  must(adopt_run(*store_, run_, second_));
  EXPECT_EQ(published(), 0);
}

TEST_F(Adoption, OneThatFailsGivesTheRunToNobodyUntilItIsRepeated) {
  must(draft(1));
  const std::filesystem::path manifests =
      std::filesystem::path(scratch_.path) / layout::manifest_folder(run_);
  std::filesystem::create_symlink("nowhere", manifests);
  EXPECT_FALSE(adopt_run(*store_, run_, second_));
  EXPECT_TRUE(fails_with(check_claim(*store_, run_, second_, 0), Code::kConflict, "interrupted"));
  std::filesystem::remove(manifests);
  must(adopt_run(*store_, run_, second_));
  EXPECT_EQ(published(), 1);
}

}  // namespace
}  // namespace tp
