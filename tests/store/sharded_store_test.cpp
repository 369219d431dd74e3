#include "common/store/sharded_store.hpp"

#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "common/base/digest.hpp"
#include "common/format/envelope.hpp"
#include "common/store/gather.hpp"
#include "common/store/marker.hpp"
#include "common/store/open_shards.hpp"
#include "common/store/step_listing.hpp"
#include "common/store/watched_mount.hpp"
#include "operator/shards/changes.hpp"
#include "store/fixtures.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

std::string step_key(const std::string& file = "") {
  return "jet/0/00000000000000a1/steps/000000000007" + (file.empty() ? "" : '/' + file);
}

class Sharded : public testing::Test {
 protected:
  // One folder for each letter. A capital is the catalog.
  [[nodiscard]] std::string location(std::string_view letters) const {
    std::string list;
    for (const char& letter : letters)
      list += fmt::format("|{}{}", letter < 'a' ? "catalog=" : "", scratch_ / std::string_view(&letter, 1));
    return "shards://" + list.substr(1);
  }
  Result<std::unique_ptr<Store>> open(std::string_view letters, StoreAge age = StoreAge::kMayBeNew) {
    return open_store(location(letters), age);
  }
  void use(std::string_view letters) { must(must(open(letters))->put("file", text("x"))); }
  // As a helper has it, with a pack on each of so many shards.
  std::unique_ptr<Store> filled(std::string_view letters, ShardId shards) {
    must(mark_store(*must(open(letters))));
    std::unique_ptr<Store> store = must(open(letters, StoreAge::kMustExist));
    for (ShardId id = 0; id < shards; ++id) must(store->put(pack_on(id), text(std::to_string(id))));
    return store;
  }
  static std::string pack_on(ShardId shard) { return step_key(name_on_shard("p.pack", shard)); }
  void take_away(const char* shard) const { fs::rename(scratch_ / shard, scratch_ / "away"); }
  Result<shards::Moved> retire(
      std::string_view letters, ShardId shard, const std::function<void()>& meanwhile = [] {}) {
    return shards::retire(location(letters), shard, [&](const shards::Moved& /*so_far*/) { meanwhile(); });
  }

  // As release 0.3.1 wrote it.
  std::vector<std::string> write_earlier_store() {
    std::vector<std::string> keys;
    for (int step = 0; step < 12; ++step) {
      keys.push_back(fmt::format("jet/0/manifests/{:012}", step));
      keys.push_back(fmt::format("jet/0/steps/{:012}/a.pack", step));
      keys.push_back(fmt::format(".unfinished/pool/{}", step));
    }
    for (uint64_t id = 0; id < 3; ++id) {
      const auto shard = must(open_new_shard(scratch_ / std::string(1, static_cast<char>('a' + id))));
      const Buffer marker = wrap(FileKind::kShardMarker, std::tuple(std::string("set"), id, 3));
      must(shard->put(".shard", {marker}));
      if (id == 0) must(shard->put(".shards-ready", {marker}));
      for (const std::string& key : keys) {
        if (checksum(bytes_of(key)) % 3 == id) must(shard->put(key, text(key)));
      }
    }
    return keys;
  }
  static void expect_whole(Store& store, const std::vector<std::string>& keys) {
    for (const std::string& key : keys) EXPECT_EQ(text_at(store, key), key);
    EXPECT_EQ(names_in(store, "jet/0/manifests").size(), 12);
  }

  ScratchFolder scratch_;
};

// A change to these counts is a change to the stored format.
TEST(ShardTable, PlacesAFileThatNamesNoShardByAFixedHash) {
  std::vector<size_t> counts(3);
  for (int pack = 0; pack < 90; ++pack) ++counts[hashed_shard(fmt::format("step/{}.pack", pack), 3)];
  EXPECT_THAT(counts, ElementsAre(28, 22, 40));
}

TEST(ShardTable, ANameHasOneShardAtMost) {
  EXPECT_EQ(name_on_shard("a-1.pack", 12), "a-1@12.pack");
  EXPECT_EQ(name_on_shard("a-1@12.pack", kCatalog), "a-1@c.pack");
  EXPECT_EQ(shard_in_name("x/a@c.pack"), kCatalog);
  for (const char* other : {"a.pack", "a@.pack", "a@01.pack", "a@1x.pack", "a@4294967296.pack", "x@1/a.pack"})
    EXPECT_EQ(shard_in_name(other), std::nullopt) << other;
}

TEST(ShardTable, RefusesOneWhoseSuccessorsLeadNowhere) {
  const auto decode = [](std::vector<ShardId> first, std::vector<ShardId> second) {
    const ShardTable table{"set",
                           2,
                           "",
                           {{"a", ShardState::kRetired, std::move(first)},
                            {"b", ShardState::kRetired, std::move(second)},
                            {"c"}}};
    return decode_shard_table(wrap(FileKind::kShardMarker, table).span());
  };
  EXPECT_TRUE(decode({1}, {2}));
  EXPECT_FALSE(decode({1}, {0}));
  EXPECT_FALSE(decode({1}, {3}));
  EXPECT_FALSE(decode({1}, {}));
}

TEST_F(Sharded, SmallFilesAreInTheCatalogAndAPackIsWhereItsNameSays) {
  const auto store = filled("abC", 2);
  must(store->create("jet/0/00000000000000a1/manifests/000000000007", text("m")));
  EXPECT_TRUE(fs::exists(scratch_.path / "C/jet/0/00000000000000a1/manifests/000000000007"));
  EXPECT_TRUE(fs::exists(scratch_.path / "b" / pack_on(1)));
  EXPECT_FALSE(fs::exists(scratch_.path / "a" / pack_on(1)));
  EXPECT_THAT(names_in(*store, step_key()), ElementsAre("p@0.pack", "p@1.pack"));
}

// A change to these counts is a change to the stored format.
TEST_F(Sharded, PacksThatNameNoShardSpreadOverAllByAFixedHash) {
  const auto store = filled("abc", 0);
  for (int pack = 0; pack < 90; ++pack) must(store->put(step_key(fmt::format("{}.pack", pack)), {}));
  std::vector<size_t> counts;
  for (Store* part : store->parts()) counts.push_back(must(part->list(step_key())).size());
  EXPECT_THAT(counts, ElementsAre(27, 36, 27));
}

// Opening a named pipe blocks until it has a writer.
TEST_F(Sharded, CallsOnAMountThatHangsFailUntilItAnswersAgain) {
  auto folder = must(open_new_shard(scratch_ / "a"));
  must(folder->put("file", text("x")));
  const std::string marker = scratch_ / "a/.shard";
  ASSERT_EQ(mkfifo(marker.c_str(), 0600), 0);
  const auto shard = watching_mount(scratch_ / "a", std::move(folder), std::chrono::milliseconds(50));
  EXPECT_TRUE(fails_with(shard->read_all("file"), Code::kTimeout, "does not answer"));
  EXPECT_FALSE(shard->space());
  const std::ofstream writer(marker);
  while (!shard->read_all("file")) std::this_thread::yield();
}

TEST_F(Sharded, WhatAShardHasLeftInAStepsFolderGoesWithTheRest) {
  const auto store = filled("abc", 3);
  for (const char* shard : {"a", "b", "c"}) {
    for (const char* name : {".witness", ".tmp-1", "p@1.pack.1.witness"})
      must(must(open_new_shard(scratch_ / shard))->put(step_key(name), {}));
  }
  for (const StoreEntry& file : must(store->list(step_key()))) must(store->remove(step_key(file.name)));
  EXPECT_THAT(names_in(*store, folder_of(step_key())), testing::IsEmpty());
}

TEST_F(Sharded, AReaderFindsTheCatalogWhileTheFirstShardIsAway) {
  must(filled("abC", 2)->put("file", text("x")));
  take_away("a");
  const auto reader = must(open("ab", StoreAge::kMayBeCopy));
  EXPECT_EQ(text_at(*reader, "file"), "x");
  EXPECT_EQ(text_at(*reader, pack_on(1)), "1");
  EXPECT_TRUE(fails_with(reader->read_all(pack_on(0)), Code::kUnavailable, "shard 0"));
  EXPECT_TRUE(fails_with(reader->list(step_key()), Code::kUnavailable, "shard 0"));
  const PartialListing some = must(list_answering(*reader, step_key()));
  EXPECT_EQ(some.entries.size(), 1);
  EXPECT_THAT(some.unlisted, ElementsAre(0));
}

TEST_F(Sharded, PacksAreWrittenWhileTheCatalogIsAway) {
  const auto store = filled("abC", 2);
  take_away("C");
  EXPECT_TRUE(store->put(step_key("q@1.pack"), text("x")));
  EXPECT_TRUE(probe_shard(*store, 1));
  EXPECT_TRUE(fails_with(store->put("file", {}), Code::kUnavailable));
}

TEST_F(Sharded, RefusesAnyOtherList) {
  use("abc");
  use("xyz");
  for (const char* other : {"acb", "bac", "ab", "bc", "abcd", "abd", "dbc", "adc", "abz", "xbc", "dea"}) {
    EXPECT_TRUE(fails_with(open(other), Code::kInvalid, "list of shards has changed")) << other;
  }
  EXPECT_TRUE(fails_with(open_store(scratch_ / "b"), Code::kInvalid, "only shard 2 of 3"));
  EXPECT_TRUE(fails_with(open("aa"), Code::kInvalid, "twice"));
  EXPECT_TRUE(fails_with(open("a"), Code::kInvalid, "2 to 64"));
  EXPECT_TRUE(fails_with(open("abcC"), Code::kInvalid, "keeps the catalog"));
  EXPECT_EQ(text_at(*must(open("abc")), "file"), "x");
}

TEST_F(Sharded, SettingAStoreUpFixesItsList) {
  must(mark_store(*must(open("abc"))));
  EXPECT_TRUE(fails_with(open("acb"), Code::kInvalid, "list of shards has changed"));
}

TEST_F(Sharded, AnEmptiedShardProvesNothingAndTakesNothing) {
  const auto store = filled("abc", 3);
  fs::remove_all(scratch_.path / "c/jet");
  fs::remove(scratch_.path / "c/.shard");
  const auto later = must(open("abc"));
  for (Store* each : {store.get(), later.get()}) {
    EXPECT_TRUE(fails_with(each->read_all(pack_on(2)), Code::kUnavailable, "emptied"));
    EXPECT_TRUE(fails_with(each->list(step_key()), Code::kUnavailable, "emptied"));
    EXPECT_TRUE(fails_with(each->put(step_key("q@2.pack"), {}), Code::kUnavailable, "emptied"));
    EXPECT_TRUE(fails_with(probe_shard(*each, 2), Code::kUnavailable, "emptied"));
  }
}

TEST_F(Sharded, AWriteToAShardThatWasJustEmptiedDoesNotCount) {
  const auto store = filled("abc", 3);
  fs::remove(scratch_.path / "c/.shard");
  EXPECT_TRUE(fails_with(store->put(step_key("q@2.pack"), {}), Code::kUnavailable, "emptied"));
}

TEST_F(Sharded, AnEmptiedCatalogIsNoNewStore) {
  filled("abC", 2);
  fs::remove_all(scratch_ / "C");
  EXPECT_TRUE(fails_with(open("abC"), Code::kInvalid, "emptied"));
}

TEST_F(Sharded, RefusesToAdoptAStoreWithFiles) {
  must(must(open_store(scratch_ / "a"))->put("jet/0/declaration", {}));
  EXPECT_TRUE(fails_with(open("ab"), Code::kInvalid, "already has files"));
}

TEST_F(Sharded, AReaderThatOpenedFirstStillNoticesAnotherOrder) {
  const auto reader = must(open("ba"));
  EXPECT_TRUE(must(reader->list("")).empty());
  EXPECT_TRUE(fs::is_empty(scratch_.path));
  use("ab");
  EXPECT_TRUE(fails_with(reader->read_all("file"), Code::kInvalid));
}

TEST_F(Sharded, FinishesWhatADeadWriterBegan) {
  const auto first = must(open("abc"));
  must(first->put("file", {}));
  must(first->remove("file"));
  fs::remove_all(scratch_ / "a/.shards");
  fs::remove(scratch_ / "c/.shard");
  use("abc");
  EXPECT_EQ(text_at(*must(open("abc")), "file"), "x");
}

TEST_F(Sharded, RefusesOneFolderUnderTwoNames) {
  EXPECT_TRUE(
      fails_with(open_store(fmt::format("shards://{0}|{0}/", scratch_ / "a")), Code::kInvalid, "twice"));
  fs::create_directory(scratch_ / "a");
  fs::create_directory_symlink("a", scratch_ / "b");
  EXPECT_TRUE(fails_with(must(open("ab"))->put("file", {}), Code::kInvalid));
}

TEST_F(Sharded, AStoreThatIsOpenFindsAnAddedShard) {
  const auto reader = filled("ab", 2);
  const auto lister = must(open("ab"));
  EXPECT_EQ(must(shards::add(location("ab"), scratch_ / "c")), 2);
  EXPECT_EQ(must(shards::add(location("ab"), scratch_ / "c/")), 2);
  must(must(open("ab"))->put(pack_on(2), text("2")));
  EXPECT_EQ(text_at(*reader, pack_on(2)), "2");
  EXPECT_EQ(names_in(*lister, step_key()).size(), 3);
  EXPECT_EQ(text_at(*must(open("abc")), pack_on(2)), "2");
}

TEST_F(Sharded, ShardsThatAreAddedAtOnceGetTheirOwnIds) {
  const auto store = filled("ab", 0);
  at_once(4, [&](int index) { must(shards::add(location("ab"), scratch_ / std::to_string(index))); });
  ASSERT_EQ(must(read_shards(*store)).size(), 6);
  for (ShardId id = 0; id < 6; ++id) EXPECT_TRUE(probe_shard(*store, id)) << id;
}

TEST_F(Sharded, AddsNoPlaceThatIsInUse) {
  const auto store = filled("abC", 0);
  use("xy");
  fs::create_directory_symlink("b", scratch_ / "alias");
  for (const char* place : {"C", "alias", "x", "y"})
    EXPECT_TRUE(fails_with(shards::add(location("abC"), scratch_ / place), Code::kInvalid)) << place;
  EXPECT_EQ(must(read_shards(*store)).size(), 2);
  EXPECT_TRUE(probe_shard(*store, 1));
}

TEST_F(Sharded, ACopyChangesNothingOnTheOriginalsAddedShardOrCatalog) {
  const auto original = filled("abC", 2);
  must(shards::add(location("abC"), scratch_ / "d"));
  must(original->put(pack_on(2), text("2")));
  for (const auto& [from, to] : {std::pair("a", "x"), {"b", "y"}, {"C", "Z"}, {"d", "w"}})
    fs::copy(scratch_ / from, scratch_ / to, fs::copy_options::recursive);
  EXPECT_TRUE(fails_with(must(open("xy"))->put("file", {}), Code::kInvalid, "may be a copy"));
  EXPECT_TRUE(fails_with(must(open("xyZ"))->remove(pack_on(2)), Code::kInvalid, "may be a copy"));
  EXPECT_TRUE(fails_with(shards::add(location("xyZ"), scratch_ / "v"), Code::kInvalid, "may be a copy"));
  EXPECT_TRUE(must(open("xywZ"))->remove(pack_on(2)));
  EXPECT_EQ(text_at(*original, pack_on(2)), "2");
}

TEST_F(Sharded, AForgottenShardsFilesAreAbsentAndTheRestGoesOn) {
  const auto store = filled("abc", 3);
  EXPECT_TRUE(fails_with(shards::forget(location("abc"), 2, false), Code::kInvalid, "answers"));
  EXPECT_TRUE(fails_with(shards::forget(location("abc"), 0, true), Code::kInvalid, "catalog"));
  take_away("c");
  EXPECT_TRUE(fails_with(store->read_all(pack_on(2)), Code::kUnavailable));
  must(shards::forget(location("abc"), 2, false));
  EXPECT_TRUE(fails_with(store->read_all(pack_on(2)), Code::kNotFound, "given up"));
  EXPECT_TRUE(fails_with(probe_shard(*store, must(shard_of(*store, pack_on(2)))), Code::kNotFound));
  EXPECT_THAT(names_in(*store, step_key()), ElementsAre("p@0.pack", "p@1.pack"));
}

TEST_F(Sharded, AReaderFollowsTheFilesOfShardsThatAreRetiredInTurn) {
  const auto reader = filled("abcC", 3);
  for (const auto& [id, folder] : {std::pair(0, "a"), {2, "c"}}) {
    must(retire("abcC", id));
    fs::remove_all(scratch_ / folder);
    for (ShardId pack = 0; pack < 3; ++pack) EXPECT_EQ(text_at(*reader, pack_on(pack)), std::to_string(pack));
  }
  EXPECT_EQ(names_in(*must(open("abc")), step_key()).size(), 3);
  EXPECT_TRUE(fails_with(retire("abcC", 1), Code::kInvalid, "add one first"));
}

TEST_F(Sharded, AWriterWithAnOldTableLosesNothingToARetirement) {
  const auto paused = filled("abc", 3);
  const auto asker = must(open("abc"));
  must(retire("abc", 2));
  EXPECT_FALSE(must(asker->confirm(pack_on(2))));
  must(paused->put(step_key("late@2.pack"), text("late")));
  fs::remove_all(scratch_ / "c");
  EXPECT_EQ(text_at(*must(open("abc")), step_key("late@2.pack")), "late");
}

TEST_F(Sharded, ARetirementFollowsARunThatIsRenamedMeanwhile) {
  filled("ab", 2);
  must(retire("ab", 1, [&] {
    std::error_code is_done;
    fs::rename(scratch_ / "b/jet/0", scratch_ / "b/jet/kept", is_done);
  }));
  fs::remove_all(scratch_ / "b");
  EXPECT_EQ(text_at(*must(open("ab")), "jet/kept" + pack_on(1).substr(5)), "1");
}

TEST_F(Sharded, ARetirementCopiesAgainWhatASuccessorThatIsGivenUpHadTaken) {
  const auto store = filled("abc", 0);
  const auto key = [](int step) { return fmt::format("jet/0/00000000000000a1/steps/{:012}/p@2.pack", step); };
  for (int step = 0; step < 16; ++step) must(store->put(key(step), text("x")));
  int copied = 0;
  must(retire("abc", 2, [&] {
    if (++copied == 16) must(shards::forget(location("abc"), 1, true));
  }));
  for (const char* gone : {"b", "c"}) fs::remove_all(scratch_ / gone);
  for (int step = 0; step < 16; ++step) EXPECT_EQ(text_at(*store, key(step)), "x");
}

TEST_F(Sharded, AShardThatIsAwayIsNotRetired) {
  const auto store = filled("abc", 3);
  fs::remove_all(scratch_.path / "c/jet");
  fs::remove(scratch_.path / "c/.shard");
  EXPECT_TRUE(fails_with(retire("abc", 2), Code::kUnavailable, "emptied"));
  EXPECT_EQ(must(read_shards(*store))[2].state, ShardState::kActive);
}

TEST_F(Sharded, AnEarlierReleasesStoreIsOnlyReadUntilItIsGathered) {
  const std::vector<std::string> keys = write_earlier_store();
  const auto reader = must(open("abc", StoreAge::kMayBeCopy));
  expect_whole(*reader, keys);
  EXPECT_TRUE(fails_with(reader->remove(keys[0]), Code::kInvalid, "tidepool upgrade"));
  EXPECT_TRUE(fails_with(open("abc", StoreAge::kMustExist), Code::kInvalid, "tidepool upgrade"));
  EXPECT_GT(must(gather_in_catalog(location("abc"))), 0);
  expect_whole(*reader, keys);
  EXPECT_EQ(must(gather_in_catalog(location("abc"))), 0);
  EXPECT_FALSE(fs::exists(scratch_ / "b/jet/0/manifests"));
  take_away("b");
  EXPECT_EQ(names_in(*must(open("abc", StoreAge::kMustExist)), "jet/0/manifests").size(), 12);
}

TEST_F(Sharded, GatheringKeepsTheFileThatReadersSaw) {
  const std::vector<std::string> keys = write_earlier_store();
  for (const char* shard : {"a", "b", "c"}) {
    const auto part = must(open_new_shard(scratch_ / shard));
    for (const std::string& key : keys) must(part->create(key, text("stray")));
  }
  must(gather_in_catalog(location("abc")));
  expect_whole(*must(open("abc")), keys);
}

}  // namespace
}  // namespace tp
