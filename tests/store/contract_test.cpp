// What every kind of store must do. The S3 kinds exist when tests/support/s3.py has started a server.
#include <random>

#include "common/format/layout.hpp"
#include "common/store/s3_location.hpp"
#include "store/fixtures.hpp"

namespace tp {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<std::string> kinds() {
  if (process_environment("TIDEPOOL_TEST_S3_ENDPOINT").empty()) return {"folder", "sharded_folders"};
  return {"s3", "s3_shards"};
}

class StoreContract : public testing::TestWithParam<std::string> {
 protected:
  [[nodiscard]] std::string location() const {
    const std::string s3 = fmt::format("s3://tidepool/{} é&+", scratch_.path.filename().string());
    const std::string options = "?endpoint=" + process_environment("TIDEPOOL_TEST_S3_ENDPOINT");
    if (GetParam() == "folder") return scratch_ / "not/yet/made";
    if (GetParam() == "s3") return s3 + options;
    if (GetParam() == "s3_shards") return fmt::format("shards://{0}/a{1}|{0}/b{1}|{0}/c{1}", s3, options);
    return fmt::format("shards://{0}a | {0}b | {0}c", scratch_ / "");
  }

  ScratchFolder scratch_;
  std::unique_ptr<Store> store_ = must(open_store(location()));
};

INSTANTIATE_TEST_SUITE_P(, StoreContract, testing::ValuesIn(kinds()),
                         [](const auto& info) { return info.param; });

TEST_P(StoreContract, PutReplacesAndOthersSeeIt) {
  must(store_->put("a/b/c", text("one")));
  must(store_->put("a/b/c", {Buffer(std::string("t")), Buffer(), Buffer(std::string("wo"))}));
  must(store_->sync("a/b"));
  EXPECT_EQ(text_at(*must(open_store(location())), "a/b/c"), "two");
}

TEST_P(StoreContract, AbsentThings) {
  must(store_->put("a/file", text("x")));
  for (const char* key : {"nothing", "a/nothing", "no/folder", "a"}) {
    EXPECT_TRUE(fails_with(store_->read_all(key), Code::kNotFound)) << key;
    EXPECT_TRUE(fails_with(store_->read(key, 5, 0), Code::kNotFound)) << key;
    EXPECT_TRUE(store_->remove(key)) << key;
  }
  EXPECT_THAT(names_in(*store_, "no/folder"), IsEmpty());
  EXPECT_TRUE(store_->sync("no/folder"));
  EXPECT_THAT(names_in(*store_, ""), ElementsAre("a/"));
}

TEST_P(StoreContract, ReadsRanges) {
  const std::string digits = "0123456789";
  must(store_->put("digits", text(digits)));
  must(store_->put("empty", {}));
  for (const uint64_t offset : {0UL, 3UL, 9UL, 10UL, 11UL, UINT64_MAX}) {
    for (const uint64_t size : {0UL, 1UL, 7UL, 8UL, UINT64_MAX - 1, UINT64_MAX}) {
      EXPECT_EQ(must(store_->read("digits", offset, size)).text(),
                digits.substr(std::min(offset, 10UL), size));
      EXPECT_EQ(must(store_->read("empty", offset, size)).size(), 0);
    }
  }
}

TEST_P(StoreContract, KeepsLargeFilesOfManyPieces) {
  std::mt19937 random(1);
  std::string bytes(9'000'001, 0);
  for (char& byte : bytes) byte = static_cast<char>(random());
  for (const size_t size : {4096UL, 1UL << 20, (4UL << 20) + 1, 8UL << 20, bytes.size()}) {
    const Buffer whole = Buffer::borrow(bytes_of(bytes).first(size));
    Buffers pieces;
    for (size_t at = 0; at < size; at += pieces.back().size()) {
      pieces.push_back(whole.slice(at, std::min<size_t>(random() % 6000, size - at)));
    }
    const std::string key = std::to_string(size);
    EXPECT_TRUE(must(store_->create(key, pieces)));
    EXPECT_FALSE(must(store_->create(key, pieces)));
    EXPECT_TRUE(text_at(*store_, key) == whole.text()) << size;
  }
}

TEST_P(StoreContract, ATombstoneBlocksCreate) {
  EXPECT_TRUE(must(store_->create("m/0", text("result"))));
  must(store_->put("m/0", {}));
  EXPECT_FALSE(must(store_->create("m/0", text("again"))));
  EXPECT_EQ(text_at(*store_, "m/0"), "");
  must(store_->remove("m/0"));
  EXPECT_TRUE(must(store_->create("m/0", text("again"))));
}

TEST_P(StoreContract, OneOfManyRacingCreatesWins) {
  constexpr int kRounds = 30;
  std::array<std::atomic<int>, kRounds> winners{};
  at_once(8, [&](int racer) {
    const auto own = must(open_store(location()));
    const std::string mine(20'000, static_cast<char>('a' + racer));
    for (int round = 0; round < kRounds; ++round) {
      const std::string key = fmt::format("race/{}/file", round);
      const bool won = must(own->create(key, text(mine)));
      winners[round] += won ? 1 : 0;
      EXPECT_EQ(text_at(*own, key) == mine, won);
    }
  });
  for (const auto& count : winners) EXPECT_EQ(count, 1);
}

TEST_P(StoreContract, ListsOneLevelInOrder) {
  for (const char* key : {"s/b", "s/a.x", "s/a/1", "s/a/2", "s/a/3", "s/c/d/e", "s2/z"}) {
    must(store_->put(key, text("12345")));
  }
  EXPECT_THAT(names_in(*store_, "s"), ElementsAre("a/", "a.x", "b", "c/"));
  EXPECT_EQ(must(store_->list("s"))[1].size, 5);
  must(store_->remove("s/c/d/e"));
  EXPECT_THAT(names_in(*store_, "s"), ElementsAre("a/", "a.x", "b"));
}

TEST_P(StoreContract, ListsMoreThanOnePage) {
  std::vector<std::string> names(1040);
  at_once(16, [&](int writer) {
    for (size_t index = writer; index < names.size(); index += 16) {
      names[index] = fmt::format("{:04}%2B", index);
      must(store_->put("many/" + names[index], {}));
    }
  });
  EXPECT_EQ(names_in(*store_, "many"), names);
}

TEST(NewFolderStore, TakesFirstWritesThatComeAtOnce) {
  const std::string folder = "/dev/shm/tidepool-" + random_name();
  for (int round = 0; round < 500; ++round) {
    const std::unique_ptr<Store> store = must(open_store(folder));
    at_once(16, [&](int writer) {
      const Result<> written = store->put(std::to_string(writer), {});
      EXPECT_TRUE(written) << written.error().message;
    });
    std::filesystem::remove_all(folder);
  }
}

TEST_P(StoreContract, KeepsAnyEscapedName) {
  for (const std::string& name : {std::string("../.."), std::string("a b+c%20?#&=<x>'\""),
                                  std::string("流れ"), std::string(kMaxNameBytes, '/')}) {
    const std::string escaped = layout::escape(name);
    must(store_->put(fmt::format("{0}/{0}", escaped), text(name)));
    EXPECT_THAT(names_in(*store_, escaped), ElementsAre(escaped));
    EXPECT_EQ(text_at(*store_, fmt::format("{0}/{0}", escaped)), name);
  }
}

TEST_P(StoreContract, RefusesKeysThatLeaveIt) {
  for (const std::string& key :
       {std::string("../x"), std::string("/x"), std::string("a//b"), std::string("a/"), std::string("a/./b"),
        std::string("a\0b", 3), std::string(256, 'x')}) {
    EXPECT_TRUE(fails_with(store_->put(key, {}), Code::kInvalid));
    EXPECT_TRUE(fails_with(store_->create(key, {}), Code::kInvalid));
    EXPECT_TRUE(fails_with(store_->read_all(key), Code::kInvalid));
    EXPECT_TRUE(fails_with(store_->list(key), Code::kInvalid));
    EXPECT_TRUE(fails_with(store_->remove(key), Code::kInvalid));
    EXPECT_TRUE(fails_with(store_->sync(key), Code::kInvalid));
  }
}

TEST_P(StoreContract, WritesSurviveOthersEmptyingTheFolder) {
  at_once(4, [&](int writer) {
    const auto own = must(open_store(location()));
    const std::string key = fmt::format("run/steps/0/{}", writer);
    for (int round = 0; round < 40; ++round) {
      must(own->put(key, text("pack")));
      EXPECT_EQ(text_at(*own, key), "pack");
      must(own->remove(key));
    }
  });
}

TEST_P(StoreContract, ManyCheckExclusiveCreateAtOnceAndLeaveNothing) {
  at_once(16, [&](int) { must(check_exclusive_create(*must(open_store(location())))); });
  EXPECT_EQ(must(store_->list("")).size(), 0);
}

}  // namespace
}  // namespace tp
