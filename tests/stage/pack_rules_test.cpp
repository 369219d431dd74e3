#include "stage/pack_rules.hpp"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

namespace tp {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::SizeIs;

constexpr uint64_t kKiB = 1024;
constexpr uint64_t kMiB = kKiB * kKiB;
constexpr std::array kRawSizes{4 * kKiB, kMiB, 8 * kMiB};

StepShape step_of(size_t blocks, uint64_t raw_block_bytes, size_t packs = 0) {
  return {blocks, raw_block_bytes, packs, 8};
}

// Groups of 40 go to one helper each, except that each block strays with this chance.
std::vector<size_t> scatter(size_t helpers, double straying) {
  std::mt19937_64 random(helpers);
  std::vector<size_t> records(helpers);
  for (size_t block = 0; block < 2000; ++block)
    ++records[std::bernoulli_distribution(straying)(random) ? random() % helpers : block / 40];
  std::erase(records, 0);
  return records;
}

void expect_few_files(const std::vector<size_t>& records, uint64_t raw_block_bytes) {
  const std::vector<Team> teams = form_teams(records, step_of(2000, raw_block_bytes));
  EXPECT_LE((teams.size() + 1) * 16, 2000) << "with the manifest";
  std::vector<size_t> members;
  for (const Team& team : teams) {
    members.insert(members.end(), team.begin(), team.end());
    size_t moved = 0;
    for (const size_t member : std::span(team).subspan(1)) {
      EXPECT_LE(records[member], records[team.front()]);
      moved += records[member];
    }
    EXPECT_LE(moved * raw_block_bytes, 24 * 8 * kMiB);
  }
  std::vector<size_t> everyone(records.size());
  std::iota(everyone.begin(), everyone.end(), 0);
  std::ranges::sort(members);
  EXPECT_EQ(members, everyone);
}

TEST(Teams, AWideStepMakesOneFileFor16BlocksHoweverItIsScattered) {
  for (const uint64_t raw : kRawSizes) {
    for (const size_t helpers : {64, 100, 128, 256, 512, 1024}) {
      for (const double straying : {0.0, 0.05, 0.3, 0.6, 1.0}) {
        SCOPED_TRACE(::testing::Message() << raw << " bytes, " << helpers << " helpers, " << straying);
        expect_few_files(scatter(helpers, straying), raw);
      }
    }
  }
}

TEST(Teams, HoldersWithManyRecordsKeepThem) {
  std::vector<size_t> records(101, 1);
  records[1] = 40;
  const std::vector<Team> teams = form_teams(records, step_of(2000, 8 * kMiB));
  EXPECT_THAT(teams.front(), ElementsAre(1));
  EXPECT_THAT(teams, SizeIs(6));
}

TEST(Teams, NothingMovesInASmallPool) {
  const std::vector<size_t> records(8, 1);
  EXPECT_THAT(form_teams(records, step_of(8, 4 * kKiB)), Each(SizeIs(1)));
}

TEST(Teams, LargeRecordsStayIfTheFilesAreFewAnyway) {
  const std::vector<size_t> records(30, 2);
  EXPECT_THAT(form_teams(records, step_of(2000, kMiB, 50)), SizeIs(30));
  EXPECT_THAT(form_teams(records, step_of(2000, kMiB, 70)), SizeIs(1));
  EXPECT_THAT(form_teams(records, step_of(2000, 4 * kKiB, 50)), SizeIs(1));
}

TEST(Teams, OfLargeRecordsOnlyTheSmallestHoldingsMove) {
  std::vector<size_t> records(80, 19);
  records.resize(200, 2);
  const std::vector<Team> teams = form_teams(records, step_of(2000, 8 * kMiB));
  EXPECT_THAT(teams, SizeIs(90));
  EXPECT_THAT(std::vector(teams.begin(), teams.begin() + 80), Each(SizeIs(1)));
}

TEST(Teams, ANarrowStepMovesOnlyWhatIsCheap) {
  const std::vector<size_t> records(50, 4);
  EXPECT_THAT(form_teams(records, step_of(200, 8 * kMiB)), SizeIs(50));
  EXPECT_THAT(form_teams(records, step_of(200, kMiB)), SizeIs(4));
}

TEST(Waiting, FewRecordsWaitForTheAssemblerEvenInACrowdedCache) {
  for (const uint64_t raw : kRawSizes) {
    for (size_t records = 1; records < kWorthAFile; ++records)
      EXPECT_EQ(wait_for_more({records, records * (raw * 2 / 15 + 4 * kKiB)}, 2000, true), kLongestWait);
  }
}

TEST(Waiting, ANarrowStepDoesNotWaitForRecordsThatWillNotCome) {
  EXPECT_EQ(wait_for_more({15, 16 * kMiB}, 128, true), 0s);
}

TEST(Waiting, OnlyTheDrainersOfACrowdedMachineTakeTurns) {
  EXPECT_EQ(drain_spread(16), 0s);
  EXPECT_EQ(drain_spread(36), 3s);
  EXPECT_EQ(drain_spread(4096), 4s);
}

TEST(Waiting, LargePacksDoNotWait) {
  EXPECT_EQ(wait_for_more({1, 48 * kMiB}, 2000, false), 0s);
  EXPECT_EQ(wait_for_more({40, 4 * kMiB}, 2000, false), 0s);
  EXPECT_EQ(wait_for_more({20, 16 * kMiB}, 2000, true), 0s);
  EXPECT_EQ(wait_for_more({2, 32 * kMiB}, 2000, true), 0s);
  EXPECT_EQ(wait_for_more({20, 16 * kMiB}, 2000, false), 10s);
  EXPECT_EQ(wait_for_more({40, kMiB}, 2000, true), 10s);
}

}  // namespace
}  // namespace tp
