#include "common/store/marker.hpp"
#include "store/fixtures.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

class Shards : public testing::Test {
 protected:
  // One folder for each letter.
  Result<std::unique_ptr<Store>> open(std::string_view letters) {
    std::string list;
    for (const char& letter : letters) list += "|" + scratch_ / std::string_view(&letter, 1);
    return open_store("shards://" + list.substr(1));
  }
  void use(std::string_view letters) { must(must(open(letters))->put("file", text("x"))); }

  ScratchFolder scratch_;
};

// A change to these counts is a change to the stored format.
TEST_F(Shards, OneFolderSpreadsOverAllByAFixedHash) {
  const auto store = must(open("abc"));
  for (int pack = 0; pack < 90; ++pack) must(store->put(fmt::format("step/{}.pack", pack), {}));
  std::vector<size_t> counts;
  for (Store* part : store->parts()) counts.push_back(must(part->list("step")).size());
  EXPECT_THAT(counts, testing::ElementsAre(28, 22, 40));
}

TEST_F(Shards, RefusesAnyOtherList) {
  use("abc");
  use("xyz");
  for (const char* other : {"acb", "bac", "ab", "bc", "abcd", "abd", "dbc", "adc", "abz", "xbc", "dea"}) {
    EXPECT_TRUE(fails_with(open(other), Code::kInvalid, "list of shards has changed")) << other;
  }
  EXPECT_TRUE(fails_with(open_store(scratch_ / "b"), Code::kInvalid, "only shard 2 of 3"));
  EXPECT_TRUE(fails_with(open("aa"), Code::kInvalid, "twice"));
  EXPECT_TRUE(fails_with(open("a"), Code::kInvalid, "2 to 64"));
  EXPECT_EQ(text_at(*must(open("abc")), "file"), "x");
}

TEST_F(Shards, SettingAStoreUpFixesItsList) {
  must(mark_store(*must(open("abc"))));
  EXPECT_TRUE(fails_with(open("acb"), Code::kInvalid, "list of shards has changed"));
}

TEST_F(Shards, RefusesAnEmptiedShard) {
  use("abc");
  fs::remove_all(scratch_ / "c");
  EXPECT_TRUE(fails_with(open("abc"), Code::kInvalid, "emptied"));
}

TEST_F(Shards, RefusesToAdoptAStoreWithFiles) {
  must(must(open_store(scratch_ / "a"))->put("jet/0/declaration", {}));
  EXPECT_TRUE(fails_with(open("ab"), Code::kInvalid, "already has files"));
}

TEST_F(Shards, AReaderThatOpenedFirstStillNoticesAnotherOrder) {
  const auto reader = must(open("ba"));
  EXPECT_TRUE(must(reader->list("")).empty());
  EXPECT_TRUE(fs::is_empty(scratch_.path));
  use("ab");
  EXPECT_TRUE(fails_with(reader->read_all("file"), Code::kInvalid));
}

TEST_F(Shards, FinishesWhatADeadWriterBegan) {
  const auto first = must(open("abc"));
  must(first->put("file", {}));
  must(first->remove("file"));
  fs::remove(scratch_ / "a/.shards-ready");
  fs::remove(scratch_ / "c/.shard");
  use("abc");
  EXPECT_EQ(text_at(*must(open("abc")), "file"), "x");
}

TEST_F(Shards, RefusesOneFolderUnderTwoNames) {
  const auto store = must(open_store(fmt::format("shards://{0}|{0}/", scratch_ / "a")));
  EXPECT_TRUE(fails_with(store->put("file", {}), Code::kInvalid));
}

}  // namespace
}  // namespace tp
