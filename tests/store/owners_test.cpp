#include "common/store/owners.hpp"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <filesystem>

#include "common/format/envelope.hpp"
#include "common/store/forwarding_store.hpp"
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

TEST_F(OwnersTest, AChainIsOpenOnlyToAGroupThatWritesTheStore) {
  using std::filesystem::perms;
  const mode_t usual = ::umask(S_IWOTH);
  EXPECT_TRUE(store->put(".ledgers/1/link", {}));
  std::filesystem::permissions(path / ".ledgers", perms::group_write, std::filesystem::perm_options::remove);
  EXPECT_TRUE(store->put(".ledgers/2/link", {}));
  ::umask(usual);
  EXPECT_EQ(std::filesystem::status(path / ".ledgers/1").permissions() & perms::all,
            perms::owner_all | perms::group_all);
  EXPECT_FALSE(is_open(".ledgers/2"));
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
  EXPECT_FALSE(std::filesystem::exists(path / ".private/jet"));
  EXPECT_TRUE(is_open("jet"));
}

// A rival acts just before its first create.
class Overtaken final : public ForwardingStore {
 public:
  Overtaken(Store& store, std::function<void()> rival) : store_(store), rival_(std::move(rival)) {}
  Result<bool> create(const std::string& key, const Buffers& contents) override {
    if (rival_) std::exchange(rival_, nullptr)();
    return store_.create(key, contents);
  }

 private:
  [[nodiscard]] Result<Store*> target() const override { return &store_; }
  Store& store_;
  std::function<void()> rival_;
};

TEST_F(OwnersTest, ThePoolLeavesTheMarkOfAUserWhoIsAboutToWin) {
  ASSERT_TRUE(store->put(".private/jet", {}));
  Overtaken late(*store, [&] {
    ASSERT_TRUE(store->put("jet/.owner", {wrap(FileKind::kOwner, std::string("no-account"))}));
    EXPECT_FALSE(is_open("jet"));
  });
  EXPECT_EQ(take_name(late, "jet", "", Claimant::kWriter)->owner, "no-account");
  EXPECT_FALSE(is_open("jet"));
}

TEST_F(OwnersTest, ThePoolsSimulationIsNotShutByTheMarkOfAUserWhoLoses) {
  Overtaken late(*store, [&] { ASSERT_TRUE(store->put(".private/jet", {})); });
  EXPECT_EQ(take_name(late, "jet", "", Claimant::kWriter)->owner, "");
  EXPECT_TRUE(is_open("jet"));
  EXPECT_FALSE(std::filesystem::exists(path / ".private/jet"));
}

TEST_F(OwnersTest, AUsersSimulationThatWasLeftOpenIsShut) {
  for (const std::string name : {"opened", "idle"})
    ASSERT_TRUE(store->put(name + "/.owner", {wrap(FileKind::kOwner, std::string("no-account"))}));
  ASSERT_TRUE(store->put("damaged/.owner", {}));
  ASSERT_TRUE(take_name(*store, "pools", "", Claimant::kWriter));
  ASSERT_TRUE(take_name(*store, "opened", "no-account", Claimant::kWriter));
  EXPECT_FALSE(is_open("opened"));
  EXPECT_TRUE(is_open("idle"));
  ASSERT_TRUE(mend_access(*store));
  EXPECT_FALSE(is_open("idle"));
  EXPECT_TRUE(is_open("pools"));
}

TEST_F(OwnersTest, OnlyWindowsBeginANameOfWindows) {
  EXPECT_EQ(take_name(*store, "sea.over4", "bob", Claimant::kWriter).error().code, Code::kInvalid);
  EXPECT_EQ(take_name(*store, "sea.over4", "", Claimant::kWriter).error().code, Code::kInvalid);
  EXPECT_EQ(take_name(*store, "sea.over4", "alice", Claimant::kWindows)->owner, "alice");
}

}  // namespace
}  // namespace tp
