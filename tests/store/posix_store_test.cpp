#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/inotify.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "store/fixtures.hpp"

namespace tp {
namespace {

namespace fs = std::filesystem;

TEST(PosixStore, ReadingMakesNoFolder) {
  const ScratchFolder scratch;
  const auto store = must(open_store(scratch / "store"));
  EXPECT_TRUE(must(store->list("")).empty());
  must(store->sync("a"));
  EXPECT_TRUE(fs::is_empty(scratch.path));
}

// That is what makes an NFS client forget that the name was absent.
TEST(PosixStore, OpensTheNearestFolderBeforeItCallsANameAbsent) {
  const ScratchFolder scratch;
  const auto store = must(open_store(scratch.path));
  const int watch = ::inotify_init1(IN_NONBLOCK | IN_CLOEXEC);
  ASSERT_GE(::inotify_add_watch(watch, scratch.path.c_str(), IN_OPEN), 0);
  std::array<char, 4096> events{};
  EXPECT_TRUE(must(store->list("jet/steps/0")).empty());
  EXPECT_GT(::read(watch, events.data(), events.size()), 0);
  EXPECT_EQ(store->read_all("jet/manifests/0").error().code, Code::kNotFound);
  EXPECT_GT(::read(watch, events.data(), events.size()), 0);
  ::close(watch);
}

TEST(PosixStore, RefusesWhatIsNoFolder) {
  const ScratchFolder scratch;
  std::ofstream(scratch / "file") << "x";
  EXPECT_TRUE(fails_with(open_store(scratch / "file"), Code::kInvalid, "not a folder"));
  EXPECT_TRUE(fails_with(open_store(""), Code::kInvalid, "empty"));
  EXPECT_TRUE(fails_with(open_store("gs://bucket"), Code::kInvalid, "not gs://"));
}

TEST(PosixStore, WritesByPathAfterAFolderIsMovedOrRemoved) {
  const ScratchFolder scratch;
  const auto store = must(open_store(scratch / "store/"));
  must(store->put("jet/0/a", text("a")));
  fs::rename(scratch / "store/jet", scratch / "archive");
  must(store->put("jet/0/b", text("b")));
  EXPECT_THAT(names_in(*store, "jet/0"), testing::ElementsAre("b"));
  fs::remove_all(scratch / "store/jet");
  must(store->put("jet/0/c", text("c")));
  EXPECT_THAT(names_in(*store, "jet/0"), testing::ElementsAre("c"));
}

TEST(PosixStore, AVanishedRootIsAnOutageAndNotAnEmptyStore) {
  const ScratchFolder scratch;
  const auto store = must(open_store(scratch / "store"));
  must(store->put("a/file", text("x")));
  fs::rename(scratch / "store", scratch / "away");
  EXPECT_TRUE(fails_with(store->create("a/file", {}), Code::kUnavailable, "cannot reach the store"));
  EXPECT_TRUE(fails_with(store->read_all("a/file"), Code::kUnavailable));
  EXPECT_TRUE(fails_with(store->list("a"), Code::kUnavailable));
  EXPECT_TRUE(fails_with(store->remove("a/file"), Code::kUnavailable));
  EXPECT_TRUE(fails_with(store->sync("a"), Code::kUnavailable));
  fs::rename(scratch / "away", scratch / "store");
  EXPECT_FALSE(must(store->create("a/file", {})));
}

TEST(PosixStore, AStoreThatMustExistIsNotMadeAndABareMountPointIsNoStore) {
  const ScratchFolder scratch;
  EXPECT_TRUE(
      fails_with(open_store(scratch / "store", StoreAge::kMustExist), Code::kUnavailable, "is it mounted"));
  must(must(open_store(scratch / "store"))->put("a/file", text("x")));
  const auto store = must(open_store(scratch / "store", StoreAge::kMustExist));
  fs::rename(scratch / "store", scratch / "away");
  fs::create_directory(scratch / "store");
  EXPECT_TRUE(fails_with(store->put("a/other", {}), Code::kUnavailable));
  EXPECT_TRUE(fails_with(open_store(scratch / "store", StoreAge::kMustExist), Code::kUnavailable));
  EXPECT_TRUE(fs::is_empty(scratch / "store"));
}

TEST(PosixStore, AWriteThatRacesWithAMoveNeverRemakesTheRoot) {
  const ScratchFolder scratch;
  const auto store = must(open_store(scratch / "store"));
  must(store->put("first", {}));
  const std::jthread writer([&](const std::stop_token& stop) {
    for (int i = 0; !stop.stop_requested(); ++i) (void)store->put(fmt::format("a/{}/b/file", i), {});
  });
  for (int i = 0; i < 20'000; ++i) {
    fs::rename(scratch / "store", scratch / "away");
    ASSERT_FALSE(fs::exists(scratch / "store"));
    fs::rename(scratch / "away", scratch / "store");
  }
}

TEST(PosixStore, AStoreThatIsAwayForAMomentNeverLooksEmpty) {
  const ScratchFolder scratch;
  const auto store = must(open_store(scratch / "store"));
  must(store->put("a/file", text("x")));
  const std::jthread mover([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      fs::rename(scratch / "store", scratch / "away");
      fs::rename(scratch / "away", scratch / "store");
    }
  });
  for (int i = 0; i < 20'000; ++i) {
    const auto listed = store->list("a");
    ASSERT_TRUE(listed ? listed->size() == 1 : listed.error().code == Code::kUnavailable);
    const auto bytes = store->read_all("a/file");
    ASSERT_TRUE(bytes || bytes.error().code == Code::kUnavailable);
  }
}

// Exchanges two folders over and over, and leaves them where they were.
std::jthread keep_swapping(const fs::path& one, const fs::path& other) {
  return std::jthread([=](const std::stop_token& stop) {
    for (int swaps = 0; !stop.stop_requested() || swaps % 2 == 1; ++swaps)
      ::renameat2(AT_FDCWD, one.c_str(), AT_FDCWD, other.c_str(), RENAME_EXCHANGE);
  });
}

TEST(PosixStore, WhatSucceedsWhileAMountPointComesAndGoesHasHappenedInTheStore) {
  const ScratchFolder scratch;
  const auto store = must(open_store(scratch / "store"));
  constexpr int kFiles = 150;
  for (int i = 0; i < kFiles; ++i) must(store->put(fmt::format("old/{}", i), {}));
  fs::create_directory(scratch / "bare");
  std::vector<std::string> created;
  std::vector<std::string> removed;
  {
    const std::jthread swapper = keep_swapping(scratch / "store", scratch / "bare");
    for (int i = 0; i < kFiles; ++i) {
      const std::string fresh = fmt::format("new/{}/file", i);
      const std::string old = fmt::format("old/{}", i);
      if (store->create(fresh, {})) created.push_back(fresh);
      if (store->remove(old)) removed.push_back(old);
    }
  }
  for (const std::string& key : created) EXPECT_TRUE(store->read_all(key)) << key;
  for (const std::string& key : removed)
    EXPECT_TRUE(fails_with(store->read_all(key), Code::kNotFound)) << key;
  EXPECT_TRUE(fs::is_empty(scratch / "bare"));
}

TEST(PosixStore, FilesUnderTheMountPointAreNeverTakenForTheStores) {
  const ScratchFolder scratch;
  const auto store = must(open_store(scratch / "store"));
  must(store->put("a/file", text("real")));
  fs::rename(scratch / "store", scratch / "away");
  fs::create_directories(scratch / "store/a");
  std::ofstream(scratch / "store/a/file") << "stray";
  EXPECT_TRUE(fails_with(store->read_all("a/file"), Code::kUnavailable));
  EXPECT_TRUE(fails_with(store->list("a"), Code::kUnavailable));
  EXPECT_TRUE(fails_with(store->sync("a"), Code::kUnavailable));
  EXPECT_TRUE(fails_with(store->remove("a/file"), Code::kUnavailable));
  EXPECT_TRUE(fs::exists(scratch / "store/a/file"));
}

TEST(PosixStore, AReaderNeedsTheMarkerOrASimulation) {
  const ScratchFolder scratch;
  const auto open = [&] { return open_store(scratch / "store", StoreAge::kMayBeCopy); };
  EXPECT_TRUE(fails_with(open(), Code::kUnavailable, "is it mounted"));
  fs::create_directory(scratch / "store");
  EXPECT_TRUE(fails_with(open(), Code::kUnavailable, "is it mounted"));
  fs::create_directories(scratch / "store/lost+found");
  fs::create_directories(scratch / "store/jet/0");
  std::ofstream(scratch / "store/NOT_MOUNTED") << "x";
  EXPECT_TRUE(fails_with(open(), Code::kUnavailable, "is it mounted"));
  std::ofstream(scratch / "store/jet/0/declaration") << "x";
  EXPECT_THAT(names_in(*must(open()), "jet"), testing::ElementsAre("0/"));

  fs::remove_all(scratch / "store");
  must(check_exclusive_create(*must(open_store(scratch / "store"))));
  EXPECT_TRUE(must(must(open())->list("")).empty());
}

TEST(PosixStore, ACopyThatGoesAwayIsDownToo) {
  const ScratchFolder scratch;
  for (const char* name : {"copy/jet/0", "copy/wake/0"}) {
    fs::create_directories(scratch / name);
    std::ofstream(scratch.path / name / "declaration") << "x";
  }
  const auto store = must(open_store(scratch / "copy", StoreAge::kMayBeCopy));
  fs::rename(scratch / "copy", scratch / "away");
  fs::create_directory(scratch / "copy");
  EXPECT_TRUE(fails_with(store->list("jet/0/manifests"), Code::kUnavailable));
  EXPECT_TRUE(fails_with(store->put("jet/0/manifests/0", {}), Code::kUnavailable));
  fs::rename(scratch / "away", scratch / "copy");
  fs::remove_all(scratch / "copy/jet");
  EXPECT_THAT(names_in(*store, ""), testing::ElementsAre("wake/"));
}

TEST(PosixStore, ACopyOpensInAFolderThatCannotBeListed) {
  const ScratchFolder scratch;
  fs::create_directories(scratch / "home/jet/0");
  fs::permissions(scratch / "home", fs::perms{0111});
  constexpr uid_t kNobody = 65534;
  const int user = ::setfsuid(kNobody);  // Root could list it. For anyone else this does nothing.
  const auto store = open_store(scratch / "home", StoreAge::kMayBeCopy);
  EXPECT_TRUE(store && (*store)->list("jet") && !(*store)->list(""));
  ::setfsuid(user);
  fs::permissions(scratch / "home", fs::perms::owner_all);
}

TEST(PosixStore, ShardsThatWereCopiedFromBucketsOpen) {
  const ScratchFolder scratch;
  const std::string location = fmt::format("shards://{}|{}", scratch / "a", scratch / "b");
  must(must(open_store(location))->put("jet/0/declaration", text("x")));
  for (const char* shard : {"a", "b"}) fs::remove(scratch.path / shard / ".tidepool-store");
  EXPECT_EQ(text_at(*must(open_store(location, StoreAge::kMayBeCopy)), "jet/0/declaration"), "x");
}

TEST(PosixStore, AFailedWriteLeavesOnlyTheOldFile) {
  const ScratchFolder scratch;
  const auto store = must(open_store(scratch.path));
  must(store->put("a/file", text("old")));
  rlimit usual{};
  ::getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit small{64 << 10, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &small);
  const auto replaced = store->put("a/file", text(std::string(100'000, 'x')));
  const auto created = store->create("a/other", text(std::string(5'000'000, 'x')));
  ::setrlimit(RLIMIT_FSIZE, &usual);
  std::signal(SIGXFSZ, handler);

  EXPECT_TRUE(fails_with(replaced, Code::kUnavailable, "File too large"));
  EXPECT_TRUE(fails_with(created, Code::kUnavailable, "File too large"));
  EXPECT_EQ(must(store->list("a")).size(), 1);
  EXPECT_EQ(text_at(*store, "a/file"), "old");
}

TEST(PosixStore, WritesLargeFilesOnTmpfs) {
  if (!fs::is_directory("/dev/shm")) GTEST_SKIP() << "no tmpfs";
  const std::string folder = "/dev/shm/tidepool-" + random_name();
  const auto store = must(open_store(folder));
  const std::string bytes(3'000'001, 'x');
  EXPECT_TRUE(store->put("pack", text(bytes)));
  EXPECT_TRUE(store->read_all("pack").value_or(Buffer()).text() == bytes);
  fs::remove_all(folder);
}

}  // namespace
}  // namespace tp
