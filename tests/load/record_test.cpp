#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "load/forged_run.hpp"
#include "operator/load/figures.hpp"

namespace tp::load {
namespace {

using testing::HasSubstr;

class Records : public verify::ForgedRun {
 protected:
  void SetUp() override { run_cleanly(); }

  std::string text_of(const Part& part) {
    std::string text = header_line(workload, part) + start_line(record.start);
    for (const Attempt& made : record.attempts) text += part.owns(made.id.rank) ? attempt_line(made) : "";
    for (const Sighting& seen : record.sightings)
      text += part.owns(seen.simulation) ? sighting_line(seen) : "";
    return text + end_line(1.5);
  }

  Result<LoadRecord> read(const std::vector<std::string>& texts) {
    std::vector<std::filesystem::path> files;
    for (const std::string& text : texts)
      std::ofstream(files.emplace_back(folder / std::to_string(files.size()))) << text;
    return read_records(files);
  }
};

TEST_F(Records, PartsMergeIntoTheWhole) {
  add_earlier_attempt(1, 1, Answer::kBusy).reason = "no\troom\nhere";
  const Result<LoadRecord> merged = read({text_of({1, 2}), text_of({0, 2})});
  ASSERT_TRUE(merged) << merged.error().message;
  attempt(1, 1)->reason = "no room here";
  record.ranks_cpu_s = 3;
  EXPECT_EQ(figures_of(*merged), figures_of(record));
  EXPECT_EQ(verify::verify(*merged, *store, options)->breach_count(), 0);
}

TEST_F(Records, BadOnesAreRefusedWithTheCause) {
  const std::string whole = text_of({});
  const std::string header = header_line(workload, {});
  EXPECT_THAT(read({"hello\n"}).error().message, HasSubstr("line 1: this is not a record"));
  EXPECT_THAT(read({""}).error().message, HasSubstr("unfinished"));
  EXPECT_THAT(read({whole.substr(0, whole.rfind("end"))}).error().message, HasSubstr("unfinished"));
  EXPECT_THAT(read({whole, whole}).error().message, HasSubstr("twice"));
  EXPECT_THAT(read({header + "attempt\t0\t0\t4\n"}).error().message, HasSubstr("line 2: it names"));
  EXPECT_THAT(read({header + "start\tsoon\n"}).error().message, HasSubstr("malformed"));
  const std::string first = text_of({0, 2});
  ++workload.seed;
  EXPECT_THAT(read({first, text_of({1, 2})}).error().message, HasSubstr("workload differs"));
}

TEST_F(Records, StallRunsFromDueToTheSlowestAcknowledgement) {
  add_earlier_attempt(1, 2, Answer::kBusy).end += 1'100'000;
  Attempt& retry = attempt(1, 2)[1];
  retry.start += 1'200'000;
  retry.end += 2'400'000;
  Attempt resend = retry;
  resend.resend = true;
  resend.due = resend.start = resend.end += 5'000'000;
  record.attempts.insert(attempt(1, 3), resend);
  record.sightings[1].time = kStart + 13'000'000;

  const nlohmann::json figures = figures_of(record);
  EXPECT_EQ(
      figures["stall"],
      nlohmann::json({{"count", 6}, {"median_s", 0.1}, {"mean_s", 0.5}, {"max_s", 2.5}, {"over_2_s", 1}}));
  EXPECT_EQ(figures["publish_lag"]["median_s"], 0.2);
  EXPECT_EQ(figures["publish_lag"]["max_s"], 0.5);
  EXPECT_EQ(figures["slowest_answer_s"], 1.3);
  EXPECT_EQ(figures["outcomes"]["busy"], 1);
  EXPECT_EQ(figures["blocks_saved"], 24);
  EXPECT_DOUBLE_EQ(figures["raw_gb_per_s"], 24 * 2880 / 1e9 / (0.1 + 2.5 + 0.1));
}

TEST(Workload, BlocksTileTheDomain) {
  for (const uint32_t ranks : {1, 7, 12, 2000}) {
    const Workload workload{.run = "r", .ranks = ranks, .block = {2, 3, 4}};
    const Declaration declaration = workload.declaration_of(0);
    Manifest manifest{.fields = {{}}};
    for (uint32_t rank = 0; rank < ranks; ++rank) {
      manifest.fields[0].blocks.push_back({.block = rank, .box = workload.box_of({0, rank})});
      ASSERT_TRUE(declaration.check_block(0, rank, workload.box_of({0, rank})));
    }
    EXPECT_FALSE(check_tiling(declaration, manifest));
  }
}

}  // namespace
}  // namespace tp::load
