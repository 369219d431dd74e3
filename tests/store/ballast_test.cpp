// The room that ballast keeps, and how a store says that it has none.
#include "common/store/ballast.hpp"

#include "common/store/forwarding_store.hpp"
#include "common/store/posix_store.hpp"
#include "common/store/s3_store.hpp"
#include "store/fixtures.hpp"
#include "store/scripted_server.hpp"

namespace tp {
namespace {

uint64_t bytes_under(Store& store, const std::string& folder) {
  uint64_t bytes = 0;
  for (const StoreEntry& entry : must(store.list(folder)))
    bytes +=
        entry.is_folder ? bytes_under(store, (folder.empty() ? "" : folder + '/') + entry.name) : entry.size;
  return bytes;
}

class QuotaStore final : public ForwardingStore {
 public:
  QuotaStore(Store& store, const uint64_t& quota) : store_(store), quota_(quota) {}

  Result<> put(const std::string& key, const Buffers& contents) override {
    if (bytes_under(store_, "") + total_size(contents) > quota_)
      return fail(Code::kNoSpace, "over its quota");
    return store_.put(key, contents);
  }

 private:
  [[nodiscard]] Result<Store*> target() const override { return &store_; }

  Store& store_;
  const uint64_t& quota_;
};

class Ballast : public testing::Test {
 protected:
  Ballast() { must(restore_control_ballast(*store)); }

  void fill() { quota = bytes_under(*folder, ""); }
  void grow(uint64_t bytes, uint64_t seed = 0) {
    while (!must(grow_step_ballast(*store, bytes, seed += 7))) {
    }
  }
  uint64_t ballast() { return bytes_under(*folder, ".ballast"); }

  static constexpr uint64_t kControlBytes = 512 << 10;
  const ScratchFolder scratch;
  const std::unique_ptr<Store> folder = must(open_posix_store(scratch.path, StoreAge::kMayBeNew));
  uint64_t quota = UINT64_MAX;
  const std::unique_ptr<Store> store = spending_ballast(std::make_unique<QuotaStore>(*folder, quota));
};

TEST_F(Ballast, OnlyControlFilesSpendIt) {
  fill();
  for (const char* key : {"a/0/steps/0/1.pack", "a/0/steps/0/1.stripe", kRoomProbe})
    EXPECT_TRUE(fails_with(store->put(key, text("x")), Code::kNoSpace));
  EXPECT_TRUE(fails_with(grow_step_ballast(*store, 1, 0), Code::kNoSpace));
  EXPECT_EQ(ballast(), kControlBytes);
  must(store->parts().front()->put("a/0/closed", text("x")));
}

TEST_F(Ballast, ControlFilesFindRoomThoughOthersTakeWhatEachLeaves) {
  for (int file = 0; file < 8; ++file) {
    fill();
    must(store->put(fmt::format("a/0/ledgers/{}", file), text("x")));
  }
  fill();
  EXPECT_TRUE(fails_with(store->put("a/0/closed", text("x")), Code::kNoSpace));
  quota = UINT64_MAX;
  must(restore_control_ballast(*store));
  EXPECT_EQ(ballast(), kControlBytes);
}

TEST_F(Ballast, ItsOwnRoomIsNotTakenForRoomBesideIt) {
  constexpr uint64_t kBytes = 1 << 20;
  grow(kBytes);
  fill();
  quota += 1500;
  EXPECT_TRUE(must(fits_beside_step_ballast(*store, 1001, kBytes, 1)));
  EXPECT_TRUE(fails_with(fits_beside_step_ballast(*store, 2000, kBytes, 2), Code::kNoSpace));
  must(drop_step_ballast(*store));
  EXPECT_FALSE(must(fits_beside_step_ballast(*store, 2000, kBytes, 3)));
  EXPECT_EQ(ballast(), kControlBytes);
}

TEST_F(Ballast, ALargeControlFileTakesThatOfStepsToo) {
  grow(2 << 20);
  fill();
  must(store->put("a/0/manifests/0", {Buffer(std::string(1 << 20, 'm'))}));
  EXPECT_FALSE(grow_step_ballast(*store, 2 << 20, 0).value_or(false));
}

TEST_F(Ballast, ManyThatGrowItTogetherMakeOne) {
  constexpr uint64_t kBytes = 5 << 20;
  at_once(8, [&](int helper) { grow(kBytes, helper); });
  EXPECT_THAT(ballast() - kControlBytes, testing::AllOf(testing::Ge(kBytes), testing::Le(kBytes * 3 / 2)));
  EXPECT_TRUE(must(grow_step_ballast(*store, kBytes / 2, 0)));
  must(drop_step_ballast(*store));
  EXPECT_EQ(ballast(), kControlBytes);
}

TEST(NoSpace, IsToldFromAnOutageByTheServersCode) {
  ::setenv("no_proxy", "127.0.0.1", 1);
  for (const auto& [status, code, is_full] : {std::tuple(507, "XMinioStorageFull", true),
                                              {400, "XMinioAdminBucketQuotaExceeded", true},
                                              {403, "QuotaExceeded", true},
                                              {403, "InvalidAccessKeyId", false}}) {
    const ScriptedServer server(
        std::vector<HttpReply>{{status, fmt::format("<Error><Code>{}</Code></Error>", code)}});
    const auto store = make_s3_store({.bucket = "bucket", .endpoints = {server.endpoint()}});
    EXPECT_TRUE(
        fails_with(store->put("key", text("x")), is_full ? Code::kNoSpace : Code::kUnavailable, code));
    EXPECT_EQ(server.requests().size(), 1);
  }
}

}  // namespace
}  // namespace tp
