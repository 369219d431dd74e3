#include "helper/ledger/roster_log.hpp"

#include <gtest/gtest.h>

#include "fake/disk.hpp"

namespace tp {
namespace {

// A roster on the simulation's disk, which the ranks of one job visit.
class RosterOnDisk : public testing::Test, sim::DiskObserver {
 protected:
  void come(uint32_t rank) {
    log.note({{.writer = rank, .serial = 1, .seat = Seat{rank, 0, rank}}},
             [this, rank](const Result<>& synced) {
               if (synced) acknowledged.insert(rank);
             });
    scheduler.run_for(1ms);
  }

  void expect_all_on_disk() {
    scheduler.run_for(1min);
    std::set<uint64_t> missing = acknowledged;
    for (const sim::Label label : disk.held()) {
      for (const Visit& visit : written[label]) missing.erase(visit.writer);
    }
    EXPECT_EQ(missing.size(), 0);
    EXPECT_LE(disk.held().size(), 16);
  }

  sim::Scheduler scheduler{1, false};
  sim::Site site{"member"};
  sim::Process process{scheduler, site};
  sim::Disk disk{*this};
  sim::FakeJournal journal{disk, process};
  RosterLog log{journal, [this](const std::vector<Visit>& visits, const RosterLog::Written& done) {
                  journal.append({Buffer(serialize(visits))}, done);
                }};
  std::vector<std::vector<Visit>> written;
  std::set<uint64_t> acknowledged;

 private:
  sim::Label on_write(const sim::Site& /*site*/, const Buffer& entry) override {
    written.push_back(deserialize<std::vector<Visit>>(entry.span()).value());
    return written.size() - 1;
  }
};

TEST_F(RosterOnDisk, ALargeJobIsWrittenAFewTimesAndHandedOverWhole) {
  constexpr uint32_t kRanks = 21'600;
  for (uint32_t rank = 0; rank < kRanks; ++rank) come(rank);
  expect_all_on_disk();
  EXPECT_EQ(acknowledged.size(), kRanks);
  size_t visits = 0;
  for (const std::vector<Visit>& entry : written) visits += entry.size();
  EXPECT_LE(visits, 16 * kRanks);
  EXPECT_EQ(log.roster().visits().size(), kRanks);
}

TEST_F(RosterOnDisk, NoAcknowledgedVisitIsLostToAFailedWrite) {
  for (uint32_t rank = 0; rank < 2000;) {
    {
      const sim::Undo failing = site.failing_disk.impose();
      for (int i = 0; i < 20; ++i) come(rank++);
      scheduler.run_for(1s);
    }
    for (uint32_t again = rank - 20; again < rank; ++again) come(again);
    for (int i = 0; i < 30; ++i) come(rank++);
    expect_all_on_disk();
  }
  EXPECT_GT(acknowledged.size(), 1500);
}

}  // namespace
}  // namespace tp
