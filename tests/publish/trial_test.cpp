#include "helper/publish/trial.hpp"

#include <gtest/gtest.h>

#include <filesystem>

#include "common/store/keys.hpp"
#include "common/store/open.hpp"
#include "common/store/results.hpp"
#include "whole_samples.hpp"

namespace tp {
namespace {

class TrialTest : public testing::Test {
 protected:
  static constexpr uint64_t kTooMuch = kMostBytesToAssemble + 1;

  ~TrialTest() override { std::filesystem::remove_all(path); }
  Trial at_minute(int64_t minute) { return {{run, 0}, minute * 60'000, ++helpers}; }

  std::filesystem::path path = std::filesystem::temp_directory_path() / ("trial-" + random_name());
  std::unique_ptr<Store> store = open_store(path, StoreAge::kMayBeNew).value();
  RunId run = declare_run(*store, {whole_samples::run_of(1)}).value().declaration.id;
  uint64_t helpers = 0;
};

TEST_F(TrialTest, AStepThatEndedTwoHelpersRestsForLongerEachTime) {
  ASSERT_TRUE(at_minute(0).allow(*store, kTooMuch));
  ASSERT_TRUE(at_minute(0).allow(*store, kTooMuch));
  EXPECT_TRUE(at_minute(4).allow(*store, kTooMuch).error().message.starts_with("set aside"));
  EXPECT_TRUE(at_minute(5).allow(*store, kTooMuch));
  EXPECT_FALSE(at_minute(24).allow(*store, kTooMuch));
  EXPECT_TRUE(at_minute(25).allow(*store, kTooMuch));
}

TEST_F(TrialTest, NeitherAttemptsWithinTheBudgetCountNorThoseThatEnd) {
  for (int attempt = 0; attempt < 3; ++attempt) {
    ASSERT_TRUE(at_minute(0).allow(*store, kMostBytesToAssemble));
    Trial survived = at_minute(0);
    ASSERT_TRUE(survived.allow(*store, kTooMuch));
    ASSERT_TRUE(survived.end(*store));
  }
}

}  // namespace
}  // namespace tp
