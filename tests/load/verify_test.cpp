#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "helper/hold/pack_rules.hpp"
#include "load/forged_run.hpp"
#include "operator/verify/exact.hpp"

namespace tp::verify {
namespace {

using load::Answer;
using testing::HasSubstr;

class Verify : public ForgedRun {
 protected:
  void SetUp() override { run_cleanly(); }

  void change_first_cell(const std::function<float(float)>& change) {
    publish(0, 1, {.records = [&](auto& records) {
              records[2] = encode({0, 2}, 1, 0, [&](std::span<std::byte> values) {
                auto* cells = reinterpret_cast<float*>(values.data());
                cells[0] = change(cells[0]);
              });
            }});
  }
};

TEST(Exact, DecidesTiesThatRoundingHides) {
  EXPECT_TRUE(within(1.5, 1, 0.5));
  EXPECT_FALSE(within(1, -1e-30, 1));  // The difference rounds to 1.
  EXPECT_FALSE(within(-1, 1e-30, 1));
  EXPECT_TRUE(within(1, 1e-30, 1));
  EXPECT_FALSE(within(0.1 * 3, 0, 0.1, 3));  // The product rounds up.
  EXPECT_TRUE(within(0.1 * 5, 0, 0.1, 5));   // And this one down.
  EXPECT_FALSE(within(NAN, 0, 1));
  EXPECT_FALSE(within(INFINITY, 0, 1));
  EXPECT_TRUE(within_share_of_range(0.5, 0.5, 0, 1));
  EXPECT_FALSE(within_share_of_range(0.5, 0.5, 1e-30, 1));
}

TEST_F(Verify, PassesEveryKindOfCleanRun) {
  for (const Dtype dtype : {Dtype::kFloat32, Dtype::kFloat64}) {
    for (const auto kind : {load::FieldKind::kTurbulence, load::FieldKind::kFill, load::FieldKind::kNoise}) {
      for (const auto bound :
           {BoundKind::kLossless, BoundKind::kAbsolute, BoundKind::kRangeRelative, BoundKind::kPointwise}) {
        workload.simulations = workload.steps = 1;
        workload.run += "x";
        std::tie(workload.dtype, workload.kind, workload.bound) = std::tuple(dtype, kind, bound);
        run_cleanly();
        const Findings found = findings();
        EXPECT_EQ(found.breach_count(), 0) << load::header_line(workload, {}) << describe_findings(found);
        EXPECT_EQ(found.totals.cells, 4 * 720);
      }
    }
  }
}

TEST_F(Verify, PartsAddUpToTheWhole) {
  change_first_cell([](float value) { return value + 1; });
  attempt(2, 0)->end += 3'000'000;
  const Findings whole = findings();
  Findings sum;
  for (options.part = {0, 4}; options.part.index < 4; ++options.part.index) sum.merge(findings());
  EXPECT_EQ(describe_findings(sum), describe_findings(whole));
  EXPECT_EQ(sum.totals.cells, 2 * 3 * 4 * 720);
  EXPECT_EQ(sum.breach_count(), 3);
}

TEST_F(Verify, NeedsTheRecordsOfAllParts) {
  record.parts = 2;
  EXPECT_THAT(verify(record, *store, options).error().message, HasSubstr("2 parts"));
}

TEST_F(Verify, CatchesACompleteStepThatIsNotPublished) {
  unpublish(1, 2);
  EXPECT_EQ(broken(), "P1 P5");
}

TEST_F(Verify, CatchesAGap) {
  ASSERT_TRUE(store->remove(layout::manifest(workload.run_of(0), 1)));
  record.sightings.clear();
  EXPECT_EQ(broken(), "P1 P3 P5");
}

TEST_F(Verify, CatchesStepsSeenOutOfOrder) {
  std::swap(record.sightings[0], record.sightings[1]);
  EXPECT_EQ(broken(), "P3");
}

TEST_F(Verify, CatchesAManifestThatWasReplaced) {
  const auto first_seen = record.sightings;
  publish(0, 0, {.manifest = [](Manifest& manifest) { manifest.published_unix_ms += 1; }});
  record.sightings = first_seen;
  EXPECT_EQ(broken(), "P2");
}

TEST_F(Verify, CatchesADamagedOrDeletedManifest) {
  ASSERT_TRUE(store->put(layout::manifest(workload.run_of(0), 0), {Buffer("rubbish")}));
  EXPECT_EQ(broken(), "P2");
  ASSERT_TRUE(store->put(layout::manifest(workload.run_of(0), 0), {}));
  EXPECT_EQ(broken(), "P2");
  ASSERT_TRUE(store->put(layout::deletion(workload.run_of(0), 0, 1), {}));
  EXPECT_EQ(broken(), "P1 P5");
}

TEST_F(Verify, CatchesAStepThatWasNeverSent) {
  publish(0, 3, {});
  EXPECT_EQ(broken(), "P2");
}

TEST_F(Verify, CatchesAMissingBlock) {
  publish(0, 1, {.records = [](auto& records) { records.pop_back(); }});
  EXPECT_EQ(broken(), "P1 P2 P5");
}

TEST_F(Verify, CatchesADuplicatedBlock) {
  publish(0, 1, {.manifest = [](Manifest& manifest) {
            auto& blocks = manifest.fields[0].blocks;
            blocks.push_back(blocks.back());
          }});
  EXPECT_THAT(broken(), testing::AnyOf("P2", "P5"));  // The first if the manifest's own checks refuse it.
}

TEST_F(Verify, CatchesABlockFromAnotherStep) {
  publish(0, 1, {.records = [&](auto& records) {
            records[1] = encode({0, 1}, 0);
            records[1].header.step = 1;
          }});
  EXPECT_EQ(broken(), "P1 P2 P5");
}

TEST_F(Verify, CatchesADamagedOrMissingPack) {
  const std::string key = layout::step_file(workload.run_of(0), 0, "a.pack");
  std::string bytes(store->read_all(key)->text());
  bytes.back() ^= 1;
  ASSERT_TRUE(store->put(key, {Buffer(bytes)}));
  EXPECT_EQ(broken(), "P1 P5");
  ASSERT_TRUE(store->remove(key));
  EXPECT_EQ(findings().of(Promise::kSaved).count, 4);
}

TEST_F(Verify, CatchesOneCellJustOutsideTheBound) {
  const auto farthest_within = [&](float value) {
    const auto moved = static_cast<float>(value + workload.error);
    return double{moved} - value > workload.error ? std::nextafter(moved, value) : moved;
  };
  change_first_cell(farthest_within);
  EXPECT_EQ(broken(), "");
  change_first_cell([&](float value) { return std::nextafter(farthest_within(value), 9.0F); });
  EXPECT_EQ(broken(), "P2");
  change_first_cell([](float) { return NAN; });
  EXPECT_EQ(broken(), "P2");
}

TEST_F(Verify, CatchesARangeRelativeErrorThatIsTooLarge) {
  workload.bound = BoundKind::kRangeRelative;
  run_cleanly();
  publish(0, 0, {.manifest = [](Manifest& manifest) { manifest.fields[0].error = 0.002; }});
  EXPECT_THAT(findings().of(Promise::kRight).examples, testing::ElementsAre(HasSubstr("allows an error")));
}

TEST_F(Verify, CatchesEachWrongStatistic) {
  const std::map<std::string, std::function<void(Stats&)>> changes{
      {"minimum", [](Stats& stats) { stats.min += 1e-9; }},
      {"maximum", [](Stats& stats) { stats.max -= 1e-9; }},
      {"mean", [](Stats& stats) { stats.mean += 1e-5; }},
      {"variance", [](Stats& stats) { stats.squared_deviations *= 1.0001; }},
      {"histogram", [](Stats& stats) {
         const auto tallest = std::ranges::max_element(stats.histogram.counts);
         --tallest[0];
         ++tallest[-1];
       }}};
  for (const auto& change : changes) {
    publish(0, 0, {.manifest = [&](Manifest& manifest) { change.second(manifest.fields[0].stats); }});
    EXPECT_THAT(findings().of(Promise::kRight).examples, testing::ElementsAre(HasSubstr(change.first)));
  }
}

TEST_F(Verify, CatchesRefusedBytes) {
  attempt(1, 2)->variant = 1;
  attempt(1, 2)->digest = encode({0, 2}, 1, 1).header.digest;
  load::Attempt& refused = add_earlier_attempt(1, 2, Answer::kBusy);
  refused.variant = 0;
  refused.digest = encode({0, 2}, 1).header.digest;
  EXPECT_EQ(broken(), "P1 P4 P5");
  publish(0, 1, {.records = [&](auto& records) { records[2] = encode({0, 2}, 1, 1); }});
  EXPECT_EQ(broken(), "");
}

TEST_F(Verify, CatchesASlowAnswerAndAnError) {
  attempt(0, 0)->end = attempt(0, 0)->start + 2'000'000;
  EXPECT_EQ(broken(), "");
  attempt(0, 0)->end += 1;
  EXPECT_EQ(broken(), "P4 P6");
  run_cleanly();
  add_earlier_attempt(0, 0, Answer::kError);
  EXPECT_EQ(broken(), "P4");
}

TEST_F(Verify, InDoubtIsABreachUnlessAllowed) {
  add_earlier_attempt(0, 0, Answer::kInDoubt);
  EXPECT_EQ(broken(), "P4");
  options.expectations.allow_in_doubt = true;
  EXPECT_EQ(broken(), "");
  attempt(0, 0)->answer = Answer::kBusy;
  add_earlier_attempt(0, 0, Answer::kInDoubt);
  EXPECT_EQ(broken(), "P4");
}

TEST_F(Verify, CatchesAStallOverTheGivenLimit) {
  attempt(0, 0)->due -= 3'000'000;
  options.expectations.max_stall_s = 3.2;
  EXPECT_EQ(broken(), "");
  options.expectations.max_stall_s = 3;
  EXPECT_EQ(broken(), "P6");
}

TEST_F(Verify, DoesNotCallP6KeptAfterALongStallThatItCannotJudge) {
  const auto text = [&] { return describe_findings(nlohmann::json(findings()).get<Findings>()); };
  EXPECT_THAT(text(), HasSubstr("Unblocked  kept"));
  attempt(0, 0)->due -= 3'000'000;
  EXPECT_THAT(text(), HasSubstr("Unblocked  not judged: 1 step(s)"));
  options.expectations.max_stall_s = 3.2;
  EXPECT_THAT(text(), HasSubstr("Unblocked  kept"));
}

TEST_F(Verify, AnIncompleteStepMustKeepItsAcknowledgedBlocks) {
  attempt(1, 3)->answer = Answer::kBusy;
  EXPECT_EQ(broken(), "P4");
  unpublish(0, 1);
  unpublish(0, 2);
  EXPECT_EQ(broken(), "");
  EXPECT_EQ(findings().totals.incomplete_steps, 2);
  ASSERT_TRUE(store->remove(layout::step_file(workload.run_of(0), 1, "a.pack")));
  EXPECT_EQ(findings().of(Promise::kSaved).count, 3);
}

TEST(VerifyOptions, OutlastAHealthyHelpersWaitForAFullerPack) {
  EXPECT_GT(VerifyOptions().write_back_wait, kLongestWait + 10s);
}

TEST_F(Verify, WaitsForTheWriteBackOfAnIncompleteStep) {
  attempt(2, 3)->answer = Answer::kBusy;
  unpublish(0, 2);
  const std::string key = layout::step_file(workload.run_of(0), 2, "a.pack");
  const Buffer pack = store->read_all(key).value();
  ASSERT_TRUE(store->remove(key));
  const std::jthread helper([&] {
    std::this_thread::sleep_for(200ms);
    EXPECT_TRUE(store->put(key, {pack}));
  });
  options.write_back_wait = 60s;
  EXPECT_EQ(broken(), "");
}

}  // namespace
}  // namespace tp::verify
