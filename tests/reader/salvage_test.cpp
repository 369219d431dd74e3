#include "results/export/salvage.hpp"

#include <fstream>

#include "common/format/stripe.hpp"
#include "fixture.hpp"
#include "results/reader/check.hpp"
#include "results/reader/describe.hpp"

namespace tp::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class Salvage : public WithStore {
 protected:
  Result<SalvageReport> salvage_run() {
    return salvage(*reader.run("sim"), folder / ".out", [](size_t, size_t) {});
  }

  std::string contents(const std::string& file) {
    std::ifstream stream(folder / ".out" / file);
    return {std::istreambuf_iterator<char>(stream), {}};
  }

  bool holds(const std::string& file, const Record& record, int64_t seed) {
    const Box& box = record.header.box;
    return contents(file).ends_with(values_of<float>(seed, {box.start, box.extent}).text());
  }

  void damage_last_byte(const std::string& file) {
    const std::string key = layout::step_file(writer.id(), 1, file);
    std::string bytes(store->read_all(key)->text());
    bytes.back() ^= 1;
    writer.put(key, {Buffer(bytes)});
  }

  RunWriter writer = small_run("0", 0, 1);
};

TEST_F(Salvage, RefusesAnOpenRunWithNoSnapshot) {
  writer.pack("a.pack", {writer.record(1, 0, 1)});
  EXPECT_THAT(salvage_run().error().message, HasSubstr("tidepool close"));
  EXPECT_FALSE(std::filesystem::exists(folder / ".out"));
}

TEST_F(Salvage, WritesOnlyWhatTheNewestSnapshotDecided) {
  const Record saved = writer.record(1, 0, 1);
  writer.pack("a.pack", {writer.record(1, 0, 66), writer.record(1, 1, 66)});
  writer.pack("b.pack", {saved});
  writer.pack("c.pack", {saved, writer.record(1, 0, 67)});
  writer.snapshot(1, 0, {});
  // Step 0 was published after the snapshot.
  writer.snapshot(2, 0, {writer.record(0, 0, 0), saved});
  const SalvageReport report = salvage_run().value();
  EXPECT_FALSE(report.closed);
  ASSERT_EQ(report.steps.size(), 1);
  EXPECT_EQ(report.steps[0].written, 1);
  EXPECT_EQ(report.steps[0].missing, 2);
  EXPECT_EQ(report.steps[0].unconfirmed, 1);
  EXPECT_THAT(report.steps[0].tiling_fault, IsEmpty());
  EXPECT_TRUE(holds("step-10/f/block-0.npy", saved, 1));
  EXPECT_FALSE(std::filesystem::exists(folder / ".out/step-10/f/block-1.npy"));
}

TEST_F(Salvage, ARecordThatAClosedRunsSnapshotLacksWasRefused) {
  const Record saved = writer.record(1, 0, 1);
  writer.pack("a.pack", {saved, writer.record(1, 1, 66)});
  writer.pack("b.pack", {writer.record(2, 0, 66)});
  writer.snapshot(1, 1, {saved});
  writer.close();
  const SalvageReport report = salvage_run().value();
  ASSERT_EQ(report.steps.size(), 1);
  EXPECT_EQ(report.steps[0].missing, 3);
  EXPECT_EQ(report.steps[0].unconfirmed, 0);
}

TEST_F(Salvage, TheLossOfAClosedRunsLastSnapshotLeavesItsBlocksUnconfirmed) {
  writer.pack("a.pack", {writer.record(1, 0, 1)});
  writer.close();
  EXPECT_EQ(salvage_run().value().steps.at(0).unconfirmed, 1);
  std::filesystem::remove_all(folder / ".out");
  writer.snapshot(1, 1, {});
  ASSERT_TRUE(mark_closed(*store, writer.id(), {2, 1}));
  EXPECT_EQ(salvage_run().value().currency, Currency::kSuperseded);
}

TEST_F(Salvage, UsesAnIntactCopyAndNamesBlocksThatHaveNone) {
  const std::vector<Record> saved{writer.record(1, 0, 1), writer.record(1, 1, 1), writer.record(1, 2, 1)};
  writer.pack("a.pack", {saved[0]});
  writer.pack("b.pack", {saved[0]});
  writer.pack("c.pack", {saved[1]});
  damage_last_byte("a.pack");
  damage_last_byte("c.pack");
  writer.put(layout::step_file(writer.id(), 1, "d.pack"), {Buffer(std::string(100, 'x'))});
  writer.snapshot(1, 1, saved);
  writer.close();
  const SalvageReport report = salvage_run().value();
  EXPECT_TRUE(report.closed);
  EXPECT_THAT(report.steps.at(0).lost, ElementsAre(HasSubstr("block 1 of 'f'"), HasSubstr("block 2 of 'f'")));
  EXPECT_TRUE(holds("step-10/f/block-0.npy", saved[0], 1));
  EXPECT_EQ(Json::parse(contents("index.json"))["steps"][0]["damaged_packs"].size(), 1);
}

TEST_F(Salvage, RebuildsABlockFromItsStripe) {
  const std::vector<Record> saved{writer.record(1, 0, 1), writer.record(1, 1, 2), writer.record(1, 2, 3)};
  Stripe stripe{writer.id()};
  Parities parity(std::ranges::max(saved, {}, [](const Record& one) { return one.header.body_size(); })
                      .header.body_size(),
                  2);
  for (const Record& record : saved) {
    stripe.members.push_back({record.header, record.header.slot + 1U, record.header.slot + 1U});
    parity.add(record.header.slot, record.body);
  }
  stripe.parity = parity.row(0);
  writer.put(layout::step_file(writer.id(), 1, "a.stripe"), encode_stripe(stripe));
  writer.pack("b.pack", {saved[2], saved[0]});
  writer.snapshot(1, 1, saved);
  EXPECT_THAT(salvage_run().value().steps.at(0).lost, IsEmpty());
  EXPECT_TRUE(holds("step-10/f/block-1.npy", saved[1], 2));

  std::filesystem::remove_all(folder / ".out");
  damage_last_byte("b.pack");
  EXPECT_THAT(salvage_run().value().steps.at(0).lost,
              ElementsAre(HasSubstr("block 0 "), HasSubstr("block 1 ")));

  std::filesystem::remove_all(folder / ".out");
  writer.pack("b.pack", {saved[1]});
  writer.put(layout::step_file(writer.id(), 1, "c.stripe"),
             encode_stripe({stripe.run, stripe.members, parity.row(1), 1}));
  EXPECT_THAT(salvage_run().value().steps.at(0).lost, IsEmpty());
  EXPECT_TRUE(holds("step-10/f/block-0.npy", saved[0], 1));
  EXPECT_TRUE(holds("step-10/f/block-2.npy", saved[2], 3));
}

TEST_F(Salvage, TwoCutPacksOfOneStripeDoNotVouchForEachOther) {
  const std::vector<Record> saved{writer.record(1, 0, 1), writer.record(1, 1, 2)};
  Stripe stripe{writer.id()};
  Parities parity(std::max(saved[0].header.body_size(), saved[1].header.body_size()), 1);
  for (const Record& record : saved) {
    stripe.members.push_back({record.header, record.header.slot + 1U, record.header.slot + 1U});
    parity.add(record.header.slot, record.body);
  }
  stripe.parity = parity.row(0);
  writer.put(layout::step_file(writer.id(), 1, "a.stripe"), encode_stripe(stripe));
  writer.pack("b.pack", {saved[0]});
  writer.pack("c.pack", {saved[1]});
  writer.snapshot(1, 1, saved);
  const auto check_after_cutting = [&](const std::string& file) {
    const std::string key = layout::step_file(writer.id(), 1, file);
    std::string bytes(store->read_all(key)->text());
    bytes.pop_back();
    writer.put(key, {Buffer(bytes)});
    return check_saved_blocks(*reader.run("sim"), read_newest_snapshot(*store, writer.id())->snapshot);
  };
  EXPECT_TRUE(check_after_cutting("b.pack"));
  const Result<> checked = check_after_cutting("c.pack");
  ASSERT_FALSE(checked);
  EXPECT_THAT(checked.error().message, HasSubstr("lacks saved blocks"));
}

TEST_F(Salvage, IgnoresARecordThatDoesNotFitTheDeclaration) {
  const Record saved = writer.record(1, 0, 1);
  writer.pack("a.pack", {too_large_for_float32(saved), too_large_for_float32(writer.record(1, 1, 1))});
  writer.pack("b.pack", {saved});
  writer.snapshot(1, 1, {saved});
  EXPECT_EQ(salvage_run().value().steps.at(0).unconfirmed, 0);
  EXPECT_TRUE(holds("step-10/f/block-0.npy", saved, 1));
}

TEST_F(Salvage, KeepsOverlappingBlocksAndNamesThem) {
  const std::vector<Record> saved{writer.record(1, 0, 1), writer.record(1, 2, 2, Box{{}, {1, 1, 1}})};
  writer.pack("a.pack", saved);
  writer.snapshot(1, 1, saved);
  EXPECT_EQ(salvage_run().value().steps.at(0).written, 2);
  EXPECT_EQ(Json::parse(contents("index.json"))["steps"][0]["tiling_fault"]["blocks"],
            Json::parse(R"([{"field": "f", "block": 0}, {"field": "f", "block": 2}])"));
}

}  // namespace
}  // namespace tp::testing
