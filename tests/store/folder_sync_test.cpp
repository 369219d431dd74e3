// A folder store whose syncs are late or fail.
#include <sys/stat.h>
#include <sys/syscall.h>

#include "store/fixtures.hpp"

namespace {

// Called before each of this thread's syncs of a folder. False makes that sync fail.
thread_local const std::function<bool()>* before_sync = nullptr;
thread_local int sync_error = EIO;
thread_local const std::function<void()>* before_next_file_sync = nullptr;
thread_local int files_that_fit = INT_MAX;

}  // namespace

// Takes the place of the C library's in this program.
extern "C" int fsync(int fd) {
  if (before_sync == nullptr || (*before_sync)()) return static_cast<int>(::syscall(SYS_fsync, fd));
  errno = sync_error;
  return -1;
}

extern "C" int fdatasync(int fildes) {
  if (const auto* act = std::exchange(before_next_file_sync, nullptr)) (*act)();
  if (files_that_fit-- <= 0) {
    errno = ENOSPC;
    return -1;
  }
  return static_cast<int>(::syscall(SYS_fdatasync, fildes));
}

namespace tp {
namespace {

class FolderSync : public testing::Test {
 protected:
  FolderSync() {
    must(writer->put("m/0", text("old")));
    before_sync = &hook;
    sync_error = EIO;
  }
  ~FolderSync() override { before_sync = nullptr; }

  ino_t inode_of(const std::string& key) const {
    struct stat status {};
    EXPECT_EQ(::stat((scratch / key).c_str(), &status), 0);
    return status.st_ino;
  }

  const ScratchFolder scratch;
  const std::unique_ptr<Store> writer = must(open_store(scratch.path));
  const std::unique_ptr<Store> other = must(open_store(scratch.path));
  std::function<bool()> hook = [] { return true; };
};

TEST_F(FolderSync, NobodySeesACreatedFileThatAPowerLossCouldTakeBack) {
  int syncs = 0;
  hook = [&] {
    if (++syncs > 1) return true;
    EXPECT_EQ(text_at(*other, "m/1"), "new");
    EXPECT_EQ(syncs, 2);
    must(other->list("m"));
    EXPECT_EQ(syncs, 3);
    return true;
  };
  must(writer->create("m/1", text("new")));
  syncs = 1;
  must(other->read_all("m/1"));
  must(other->list("m"));
  EXPECT_EQ(syncs, 1);
}

TEST_F(FolderSync, AFolderThatHasGoneStaleIsOpenedAgain) {
  sync_error = ESTALE;
  hook = [is_fresh = false]() mutable { return std::exchange(is_fresh, true); };
  EXPECT_TRUE(writer->sync("m"));
}

TEST_F(FolderSync, AFileWhoseSyncFailedIsWrittenAgainBeforeAnyoneVouchesForIt) {
  for (const std::string key : {"m/1", "m/2"}) {
    hook = [] { return false; };
    EXPECT_FALSE(writer->create(key, text("new")));
    EXPECT_FALSE(other->sync("m"));
    const ino_t unsynced = inode_of(key);
    hook = [] { return true; };
    EXPECT_TRUE(key == "m/1" ? other->sync("m").has_value() : other->create(key, {}) == false);
    EXPECT_NE(inode_of(key), unsynced);
    EXPECT_EQ(text_at(*other, key), "new");
  }
  EXPECT_THAT(names_in(*other, "m"), testing::ElementsAre("0", "1", "2"));
}

TEST_F(FolderSync, AFileIsWrittenAgainIfItsWriterHasYetToNoteTheFailedSync) {
  for (const std::string key : {"m/1", "m/2"}) {
    hook = [&, has_failed = false]() mutable {
      if (std::exchange(has_failed, true)) return true;
      const ino_t unsynced = inode_of(key);
      EXPECT_TRUE(key == "m/1" ? other->read_all(key) && other->sync("m") : other->create(key, {}) == false);
      EXPECT_NE(inode_of(key), unsynced);
      return false;
    };
    EXPECT_FALSE(writer->create(key, text("new")));
    EXPECT_EQ(text_at(*other, key), "new");
  }
}

TEST_F(FolderSync, APackIsConfirmedOnlyOnceItsWritersOwnSyncHasSucceeded) {
  for (const bool succeeds : {false, true, false, true}) {  // The later ones replace a pack.
    hook = [&, is_writers = true]() mutable {
      if (!std::exchange(is_writers, false)) return true;
      EXPECT_TRUE(other->list("m") && other->read_all("m/a.pack") && other->sync("m"));
      EXPECT_EQ(other->confirm("m/a.pack"), false);
      return succeeds;
    };
    EXPECT_EQ(writer->put("m/a.pack", text("new")).has_value(), succeeds);
    EXPECT_TRUE(other->list("m") && other->sync("m"));
    EXPECT_EQ(other->confirm("m/a.pack"), succeeds);
  }
  EXPECT_EQ(other->confirm("m/absent.pack"), false);
}

TEST_F(FolderSync, ABackupsHardLinkLeavesAPackConfirmed) {
  must(writer->put("m/a.pack", text("new")));
  std::filesystem::create_hard_link(scratch / "m/a.pack", scratch / "backup");
  EXPECT_EQ(other->confirm("m/a.pack"), true);
}

TEST_F(FolderSync, ACreatedFileThatThereIsNoRoomToWriteAgainIsNotConfirmed) {
  hook = [&, is_writers = true]() mutable {
    if (!std::exchange(is_writers, false)) return true;
    files_that_fit = 0;
    EXPECT_TRUE(other->read_all("m/1") && other->sync("m"));  // Or nothing could be deleted.
    EXPECT_EQ(other->confirm("m/1"), false);
    files_that_fit = 1;
    EXPECT_FALSE(other->create("m/1", text("rival's")));
    files_that_fit = INT_MAX;
    return false;
  };
  EXPECT_FALSE(writer->create("m/1", text("new")));
  EXPECT_EQ(other->confirm("m/1"), false);
  EXPECT_TRUE(other->sync("m"));
  EXPECT_EQ(other->confirm("m/1"), true);
}

TEST_F(FolderSync, ACreatedFileIsNotConfirmedWhileItsCopyAwaitsItsOwnSync) {
  hook = [] { return false; };
  EXPECT_FALSE(writer->create("m/1", text("new")));
  const ino_t unsynced = inode_of("m/1");
  int looks = 0;
  hook = [&] {
    if (inode_of("m/1") == unsynced) return true;
    std::filesystem::remove(scratch / "m/.unsynced/1");  // As another helper that has written it again would.
    EXPECT_EQ(writer->confirm("m/1"), false);
    return ++looks > 0;
  };
  EXPECT_TRUE(other->sync("m"));
  EXPECT_EQ(looks, 1);
  EXPECT_EQ(writer->confirm("m/1"), true);
}

TEST_F(FolderSync, WritingAgainUndoesNoDeletionOrChange) {
  for (const std::string key : {"m/1", "m/2"}) {
    hook = [] { return false; };
    EXPECT_FALSE(writer->create(key, text("new")));
    hook = [] { return true; };
    const std::function<void()> change = [&] {
      must(key == "m/1" ? writer->remove(key) : writer->put(key, {}));
    };
    before_next_file_sync = &change;
    EXPECT_TRUE(other->sync("m"));
    EXPECT_EQ(std::exchange(before_next_file_sync, nullptr), nullptr);
  }
  EXPECT_THAT(names_in(*other, "m"), testing::ElementsAre("0", "2"));
  EXPECT_EQ(text_at(*other, "m/2"), "");
}

TEST_F(FolderSync, AFolderWhoseSyncFailedIsMadeAnew) {
  hook = [] { return false; };
  EXPECT_FALSE(writer->put("m/7/pack", {}));
  EXPECT_THAT(names_in(*other, "m"), testing::ElementsAre("0"));
}

}  // namespace
}  // namespace tp
