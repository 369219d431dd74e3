#include "stage/sync_backlog.hpp"

#include <gmock/gmock.h>

namespace tp {
namespace {

constexpr Instant kStart = Instant() + 1h;

TEST(SyncBacklog, IsBehindByItsBytesOrByItsOldestRecord) {
  SyncBacklog backlog;
  backlog.add(kStart, 1);
  backlog.add(kStart, 32 << 20);
  EXPECT_TRUE(backlog.is_behind(kStart));
  backlog.remove(kStart, 32 << 20);
  EXPECT_FALSE(backlog.is_behind(kStart + 300ms));
  EXPECT_TRUE(backlog.is_behind(kStart + 500ms));
  backlog.remove(kStart, 1);
  EXPECT_FALSE(backlog.is_behind(kStart + 1h));
}

TEST(SyncBacklog, IsNotStuckWhileOtherRecordsGetThrough) {
  SyncBacklog backlog;
  backlog.add(kStart, 1);
  EXPECT_TRUE(backlog.is_stuck(kStart + 1s, 150ms));
  EXPECT_FALSE(backlog.is_stuck(kStart + 1s, 1s));
  backlog.note_synced(kStart + 900ms);
  EXPECT_FALSE(backlog.is_stuck(kStart + 1s, 150ms));
}

}  // namespace
}  // namespace tp
