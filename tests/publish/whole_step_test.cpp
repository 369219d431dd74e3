// A whole step's way from its parts, through packs and the index, to a reader.
#include <random>
#include <tidepool/results.hpp>

#include "common/format/layout.hpp"
#include "common/store/packed_parts.hpp"
#include "common/store/step_numbers.hpp"
#include "reader/fixture.hpp"
#include "whole_samples.hpp"

namespace tp::whole_samples {
namespace {

class WholeStepFiles : public testing::WithStore {
 protected:
  static constexpr uint32_t kFields = 20;
  static constexpr uint64_t kCells = 1024;

  WholeStepFiles() {
    declare_run(*store, {run}).value();
    for (uint32_t seat = 0; seat < run.writers; ++seat)
      endings.push_back(ending_of(run, seat, kFields, kCells));
  }

  [[nodiscard]] std::string key_of(const std::string& file) const {
    return layout::step_file(run.id, 0, file);
  }

  std::vector<PackEntry> put_pack(const std::string& file, std::span<const Record> records) {
    EXPECT_TRUE(store->put(key_of(file), encode_pack(records)));
    return read_pack_index(*store, key_of(file)).value();
  }

  // Deals the endings to four packs. Each also gets the `surplus` records.
  tp::Run publish(const std::vector<Record>& surplus = {}) {
    std::vector<PackedRecord> parts(run.writers);
    StepSum sum;
    for (uint32_t number = 0; number < 4; ++number) {
      std::vector<Record> records = surplus;
      for (uint32_t seat = number; seat < run.writers; seat += 4) records.push_back(endings[seat]);
      SummedPack pack{fmt::format("{}.pack", number)};
      std::vector<const PackEntry*> chosen;
      for (const PackEntry& entry : put_pack(pack.file, records)) {
        if (entry.spread->position < surplus.size()) continue;
        parts[entry.header.slot] = {pack.file, entry};
        chosen.push_back(pack.parts[entry.spread->position] = &parts[entry.header.slot].entry);
      }
      pack.sum = read_part_sum(*store, key_of(pack.file), chosen).value();
      sum.add(std::move(pack));
    }
    StepDraft draft = draft_whole_step(run, 0, parts, sum).value();
    draft.manifest.run = run.id.uid;
    EXPECT_TRUE(store->put(key_of("0.index"), finish_index(draft.manifest, draft.index, "0.index")));
    EXPECT_TRUE(note_step_number(*store, run.id, 0, 41, false));
    EXPECT_TRUE(store->put(layout::manifest(run.id, 0), {encode_manifest(draft.manifest)}));
    return reader.run("sim").value();
  }

  static Result<std::vector<float>> read(const tp::Run& from, const std::string& name) {
    const Step step = from.step(41).value();
    return step.field(name).and_then([&](const FieldResult* field) {
      const Box all = step.spec(*field).domain();
      std::vector<float> values(all.cells());
      return step.read(*field, all, std::as_writable_bytes(std::span(values))).map([&] { return values; });
    });
  }

  [[nodiscard]] std::vector<float> sent(uint32_t field) const {
    std::vector<float> all;
    for (uint32_t seat = 0; seat < run.writers; ++seat)
      std::ranges::copy(values_of(seat, field, kCells), std::back_inserter(all));
    return all;
  }

  void flip_a_bit(const std::string& file, uint64_t offset) {
    std::string bytes(store->read_all(key_of(file))->text());
    bytes.at(offset) ^= 1;
    EXPECT_TRUE(store->put(key_of(file), {Buffer(bytes)}));
  }

  Declaration run = run_of(32);
  std::vector<Record> endings;
};

TEST_F(WholeStepFiles, APackGivesItsPartsBackByteForByteInOneRequest) {
  const std::vector<PackEntry> entries = put_pack("a.pack", endings);
  store->requests = 0;
  const Buffers bodies = read_packed_bodies(*store, key_of("a.pack"), entries).value();
  EXPECT_EQ(store->requests, 1);
  for (uint32_t seat = 0; seat < run.writers; ++seat)
    EXPECT_TRUE(bodies[seat].text() == join(endings[seat].body).text()) << seat;
}

TEST_F(WholeStepFiles, OneFieldTakesARequestForEachPackAndFetchesNoOther) {
  const tp::Run published = publish();
  EXPECT_THAT(published.steps().value(), ::testing::ElementsAre(41));
  store->requests = store->bytes_read = 0;
  EXPECT_EQ(read(published, "f7").value(), sent(7));
  EXPECT_LE(store->requests, 4 + 3 + 1);  // The last tells that the folder still has this run.
  EXPECT_LE(store->bytes_read, run.writers * kCells * sizeof(float) * 11 / 10);
}

TEST_F(WholeStepFiles, ThePublicInterfaceTellsWhatAStepHas) {
  publish();
  const tidepool::Step step = tidepool::Results(folder).run("sim").step(41);
  EXPECT_EQ(step.fields().size(), kFields + 2);
  EXPECT_EQ(step.level(0).read<float>("f3"), sent(3));
  EXPECT_THAT(step.levels("f3"), ::testing::ElementsAre(0));
  EXPECT_THAT(step.level(1).fields(), ::testing::IsEmpty());
  EXPECT_THROW(std::ignore = step.level(1).field("f3"), tidepool::Error);
  EXPECT_EQ(step.kind("ions/x"), TIDEPOOL_KIND_ROWS);
  const tidepool_results_box box = step.boxes("ions/x").at(5);
  EXPECT_THAT((std::array{box.writer, box.start[0], box.shape[0], box.shape[1]}),
              ::testing::ElementsAre(5, 10, 2, 1));
  EXPECT_EQ(step.text("note"), "calm");
  EXPECT_THROW(std::ignore = step.text("f3"), tidepool::Error);
}

TEST_F(WholeStepFiles, RecordsThatDoNotCountAreInNoFigure) {
  const tp::Run published = publish({endings[5], ending_of(run, 6, kFields + 1, 8)});
  EXPECT_EQ(read(published, "f0").value(), sent(0));
  const Step step = published.step(41).value();
  EXPECT_EQ(step.field("f0").value()->stats.count, run.writers * kCells);
  EXPECT_EQ(step.declaration().fields.size(), kFields + 2);
}

TEST_F(WholeStepFiles, TablesStandInForADamagedSum) {
  const std::vector<PackEntry> entries = put_pack("a.pack", std::span(endings).first(2));
  const std::vector<const PackEntry*> both{entries.data(), &entries[1]};
  const std::string intact = serialize(read_part_sum(*store, key_of("a.pack"), both).value());
  flip_a_bit("a.pack", entries[0].spread->sum.end() - 1);
  EXPECT_EQ(serialize(read_part_sum(*store, key_of("a.pack"), both).value()), intact);
}

TEST_F(WholeStepFiles, ADamagedSectionFailsOnlyItsField) {
  const tp::Run published = publish();
  flip_a_bit("0.index", published.step(41)->manifest().whole->fields[0].section.offset + 40);
  EXPECT_EQ(testing::code_of(read(published, "f0")), Code::kCorrupt);
  EXPECT_EQ(read(published, "f1").value(), sent(1));
  ASSERT_TRUE(store->remove(key_of("0.index")));
  EXPECT_EQ(testing::code_of(read(published, "f1")), Code::kCorrupt);
}

TEST_F(WholeStepFiles, TheManifestStandsInForALostOrDoubtfulNumber) {
  publish();
  ASSERT_TRUE(store->put(layout::step_number(run.id, 0, 7), {}));
  EXPECT_THAT(reader.run("sim")->steps().value(), ::testing::ElementsAre(41));
  ASSERT_TRUE(store->remove(layout::step_number(run.id, 0, 41)));
  EXPECT_EQ(testing::code_of(reader.run("sim")->step(7)), Code::kCorrupt);
  ASSERT_TRUE(store->remove(layout::step_number(run.id, 0, 7)));
  EXPECT_EQ(read(reader.run("sim").value(), "f1").value(), sent(1));
}

uint64_t bytes_of_attributes(Store& store, const RunId& run) {
  uint64_t bytes = 0;
  const std::vector<StoreEntry> files = store.list(layout::attribute_folder(run)).value();
  for (const StoreEntry& file : files) bytes += file.size;
  return bytes;
}

TEST_F(WholeStepFiles, AnAttributeThatDoesNotChangeIsStoredOnce) {
  StepAttributes given{{"", {{"namelist", {std::string(100'000, 'x')}}}}};
  for (int64_t step = 0; step < 40; ++step) {
    given["rho"][fmt::format("new{}", step)] = given[""]["count"] = {.integers = {step}};
    ASSERT_TRUE(note_attributes(*store, run.id, 2 * step, given));
    EXPECT_EQ(AttributeHistory(*store, run.id).at(2 * step + 1).value(), given);
  }
  EXPECT_LT(bytes_of_attributes(*store, run.id), 120'000);
  AttributeHistory history(*store, run.id);
  size_t layers = 0;
  EXPECT_TRUE(history.walk(79, [&](StepIndex /*step*/, const auto& /*layer*/) { return ++layers > 0; }));
  EXPECT_LE(layers, 7);
  EXPECT_EQ(history.at(21)->at("").at("count").integers.at(0), 10);
}

TEST_F(WholeStepFiles, AttributesThatPileUpAreNotMergedWithoutLimit) {
  constexpr StepIndex kSteps = 22;
  constexpr size_t kInAStep = 900;
  const Attribute log{.reals = std::vector<double>(500, 0.1)};  // Too short for a file of its own.
  for (StepIndex step = 0; step < kSteps; ++step) {
    Attributes logs;
    for (size_t at = 0; at < kInAStep; ++at) logs[fmt::format("log{}_{}", step, at)] = log;
    ASSERT_TRUE(note_attributes(*store, run.id, step, {{"", logs}}));
  }
  const auto sizes = list_numbered(*store, layout::attribute_folder(run.id)).value();
  for (const auto& [step, size] : sizes) EXPECT_LE(size, 17 * kMaxAttributeBytes);
  EXPECT_EQ(AttributeHistory(*store, run.id).at(kSteps).value().at("").size(), kSteps * kInAStep);
}

TEST_F(WholeStepFiles, ListsThatAreFarSmallerInTheirFilesAreNotMergedWithoutLimit) {
  constexpr StepIndex kSteps = 8;
  const Attribute flags{.texts = std::vector<std::string>(500'000)};
  for (StepIndex step = 0; step < kSteps; ++step)
    ASSERT_TRUE(note_attributes(*store, run.id, step, {{"", {{fmt::format("flags{}", step), flags}}}}));
  size_t lists = 0;
  ASSERT_TRUE(AttributeHistory(*store, run.id).walk(kSteps, [&](StepIndex /*step*/, const auto& layer) {
    EXPECT_LT(memory_of(layer->entries), 4096);
    lists += layer->entries.size();
    return true;
  }));
  EXPECT_EQ(lists, kSteps);
  EXPECT_FALSE(AttributeHistory(*store, run.id, 16 * kMaxAttributeBytes).at(kSteps));
}

TEST_F(WholeStepFiles, LongAttributesThatAreReplacedInTurnDoNotPileUp) {
  constexpr StepIndex kSteps = 14;
  for (StepIndex step = 0; step < kSteps; ++step) {
    const Attribute deck{.reals = std::vector<double>(400'000, 0.1 + static_cast<double>(step))};
    ASSERT_TRUE(note_attributes(*store, run.id, step, {{"", {{fmt::format("deck{}", step % 4), deck}}}}));
  }
  EXPECT_TRUE(AttributeHistory(*store, run.id, 8 * kMaxAttributeBytes).at(kSteps));
}

Attribute list_starting_with(StepIndex step) {
  Attribute list{.texts = std::vector<std::string>(500'000)};
  list.texts.front() = std::to_string(step);
  return list;
}

TEST_F(WholeStepFiles, AListThatIsReplacedBetweenLongTextsDoesNotPileUp) {
  const std::vector<Attributes> given{{{"flags", list_starting_with(0)}},
                                      {{"a", {.text = std::string(4'000'000, 'x')}}},
                                      {{"flags", list_starting_with(2)}},
                                      {{"b", {.text = std::string(1'300'000, 'y')}}},
                                      {{"flags", list_starting_with(4)}}};
  for (StepIndex step = 0; step < given.size(); ++step)
    ASSERT_TRUE(note_attributes(*store, run.id, step, {{"", given[step]}}));
  EXPECT_TRUE(AttributeHistory(*store, run.id, 12 * kMaxAttributeBytes).at(given.size()));
}

TEST_F(WholeStepFiles, ThreeLongListsThatAreReplacedInTurnDoNotPileUp) {
  constexpr StepIndex kSteps = 10;
  for (StepIndex step = 0; step < kSteps; ++step) {
    const Attributes given{{fmt::format("flags{}", step % 3), list_starting_with(step)}};
    ASSERT_TRUE(note_attributes(*store, run.id, step, {{"", given}}));
  }
  EXPECT_TRUE(AttributeHistory(*store, run.id, 12 * kMaxAttributeBytes).at(kSteps));
}

TEST_F(WholeStepFiles, DeletedStepsTakeNoAttributeOfAKeptOneAndNeverShowAnotherSteps) {
  constexpr StepIndex kSteps = 60;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same steps in each run.
  std::vector<StepAttributes> held(1);
  Marks deleted;
  for (StepIndex step = 0; step < kSteps; ++step) {
    StepAttributes given;
    for (size_t count = random() % 3; count > 0; --count) {
      const std::string name = fmt::format("a{}", random() % 6);
      const std::string text(random() % 2 == 0 ? 5000 : 1 + random() % 900,
                             static_cast<char>('a' + random() % 3));
      held.back()[""][name] = given[""][name] = {.text = text};
    }
    ASSERT_TRUE(note_attributes(*store, run.id, step, given));
    ASSERT_TRUE(store->put(layout::manifest(run.id, step), {}));
    const StepIndex from = random() % (step + 1);
    const StepRange gone{from, std::min<StepIndex>(step + 1, from + 1 + random() % 2)};
    deleted.add({&gone, 1});
    ASSERT_TRUE(mark_deleted(*store, run.id, gone) && prune_attributes(*store, run.id, {&gone, 1}));
    for (StepIndex earlier = 0; earlier <= step; ++earlier) {
      const Result<StepAttributes> found = AttributeHistory(*store, run.id).at(earlier);
      ASSERT_TRUE(found ? *found == held[earlier] : deleted.cover(earlier) && earlier < step)
          << earlier << " at " << step;
    }
    held.push_back(held.back());
  }
  const StepRange all{0, kSteps};
  ASSERT_TRUE(mark_deleted(*store, run.id, all) && prune_attributes(*store, run.id, {&all, 1}));
  EXPECT_EQ(AttributeHistory(*store, run.id).at(kSteps).value(), held.back());
  EXPECT_LT(bytes_of_attributes(*store, run.id), 6 * 5100 + 4000);
}

TEST_F(WholeStepFiles, ALostChangeDoesNotBringTheOlderValueBack) {
  for (int64_t step = 0; step < 2; ++step)
    ASSERT_TRUE(note_attributes(*store, run.id, step, {{"", {{"stage", {.integers = {step}}}}}}));
  ASSERT_TRUE(store->remove(layout::attributes(run.id, 1)));
  EXPECT_EQ(testing::code_of(AttributeHistory(*store, run.id).at(5)), Code::kCorrupt);
}

}  // namespace
}  // namespace tp::whole_samples
