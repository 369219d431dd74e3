// A folder store whose syncs are late or fail.
#include <gtest/gtest-spi.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "store/fixtures.hpp"

namespace {

// Called before each of this thread's syncs of a folder. False makes that sync fail.
thread_local const std::function<bool()>* before_sync = nullptr;
thread_local int sync_error = EIO;
thread_local const std::function<void()>* before_next_file_sync = nullptr;

}  // namespace

// Takes the place of the C library's in this program.
extern "C" int fsync(int fd) {
  if (before_sync == nullptr || (*before_sync)()) return static_cast<int>(::syscall(SYS_fsync, fd));
  errno = sync_error;
  return -1;
}

extern "C" int fdatasync(int fildes) {
  if (const auto* act = std::exchange(before_next_file_sync, nullptr)) (*act)();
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

TEST_F(FolderSync, SoIsOneWhoseWriterHasYetToNoteTheFailure) {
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

TEST_F(FolderSync, ExpectedFailureSoIsAPack) {
  bool was_trusted = false;
  hook = [&, has_failed = false]() mutable {
    if (std::exchange(has_failed, true)) return true;
    const ino_t unsynced = inode_of("m/pack");
    was_trusted = other->list("m") && other->sync("m") && inode_of("m/pack") == unsynced;
    return false;
  };
  EXPECT_FALSE(writer->put("m/pack", text("new")));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(was_trusted), "was_trusted");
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
