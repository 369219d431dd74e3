#include "common/store/owners.hpp"

#include <gtest/gtest.h>

#include <filesystem>

#include "common/format/envelope.hpp"
#include "common/store/keys.hpp"
#include "common/store/marks.hpp"
#include "common/store/open.hpp"

namespace tp {
namespace {

class OwnersTest : public testing::Test {
 protected:
  ~OwnersTest() override { std::filesystem::remove_all(path); }

  [[nodiscard]] bool is_open(const std::string& folder) const {
    using std::filesystem::perms;
    return (std::filesystem::status(path / folder).permissions() & (perms::group_all | perms::others_all)) !=
           perms::none;
  }

  std::filesystem::path path = std::filesystem::temp_directory_path() / ("owners-" + random_name());
  std::unique_ptr<Store> store = open_store(path, StoreAge::kMayBeNew).value();
};

TEST_F(OwnersTest, AFolderThatAnyWriteMakesAgainIsShut) {
  ASSERT_TRUE(take_name(*store, "jet", "no-account"));
  std::filesystem::remove_all(path / "jet");
  ASSERT_TRUE(open_store(path, StoreAge::kMustExist).value()->put("jet/0/steps/0/late.pack", {}));
  EXPECT_FALSE(is_open("jet"));
  ASSERT_TRUE(store->put(".removed/1/jet/0/steps/0/late.pack", {}));
  EXPECT_FALSE(is_open(".removed/1"));
}

TEST_F(OwnersTest, TheNextOpenerFinishesForOneThatDied) {
  ASSERT_TRUE(add_marks(*store, readers_of_user("no-account"), {"everyone"}));
  ASSERT_TRUE(store->put(".private/jet", {}));
  ASSERT_TRUE(store->put("jet/.owner", {wrap(FileKind::kOwner, std::string("no-account"))}));
  EXPECT_FALSE(is_open("jet"));
  EXPECT_EQ(take_name(*store, "jet", "")->owner, "no-account");
  EXPECT_TRUE(is_open("jet"));
}

TEST_F(OwnersTest, AskingForAnothersNameLeavesItAsItIs) {
  ASSERT_TRUE(take_name(*store, "jet", ""));
  EXPECT_EQ(take_name(*store, "jet", "no-account")->owner, "");
  EXPECT_EQ(is_private(*store, "jet"), false);
}

}  // namespace
}  // namespace tp
