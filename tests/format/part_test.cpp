#include <filesystem>
#include <fstream>

#include "format/expect.hpp"
#include "format/sample_part.hpp"

namespace tp {
namespace {

using testing::ElementsAre;
using testing::FloatNear;
using testing::Pointwise;

std::vector<float> cells_of_section(const Record& part, const PartTable& table, const Section& section) {
  const Buffer body = join(part.body);
  ByteSpan encoded = body.span().subspan(section.offset, section.size);
  std::vector<float> cells(section.cells);
  auto room = std::as_writable_bytes(std::span(cells));
  ChunksOfSections cut(table);
  for (size_t next = section.first_chunk; const Chunk& chunk : cut.of(section)) {
    const size_t size = part.header.chunks[next++].size;
    must(decode_chunk(Dtype::kFloat32, chunk.box.folded(), encoded.first(size), room.first(chunk.size)));
    encoded = encoded.subspan(size);
    room = room.subspan(chunk.size);
  }
  return cells;
}

void expect_the_sample_part(const Record& part) {
  must(check_part(part));
  const PartTable table = must(decode_part_table(part));
  std::vector<std::string> names;
  names.reserve(table.sections.size());
  for (const Section& section : table.sections)
    names.push_back(fmt::format("{} {}", section.name, section.level));
  ASSERT_THAT(names, ElementsAre("dt 0", "ions/x 0", "note 0", "rho 0", "rho 1", "speed 0"));
  const auto& sections = table.sections;
  EXPECT_EQ(sections[0].value, std::string_view("\0\0\0\x3f", 4));
  EXPECT_THAT(cells_of_section(part, table, sections[1]), ElementsAre(1, 2, 3));
  EXPECT_EQ(sections[2].value, "two\nlines");
  std::vector<float> rho(48);
  std::iota(rho.begin(), rho.begin() + 32, 200);
  std::iota(rho.begin() + 32, rho.end(), 0);
  EXPECT_THAT(cells_of_section(part, table, sections[3]), Pointwise(FloatNear(2.31F), rho));
  EXPECT_NEAR(sections[3].error, 2.31, 1e-9) << "the range is that of the level's boxes in this part";
  EXPECT_THAT(cells_of_section(part, table, sections[4]), ElementsAre(7, 8, 9, 10, 11, 12, 13, 14));
  EXPECT_THAT(table.layouts[sections[4].layout], ElementsAre(CutBox{{{2, 2, 2}, {2, 2, 2}}}));
  EXPECT_EQ(table.field_of(sections[5]).units, "m/s");
  EXPECT_EQ(std::pair(sections[3].form, sections[3].layout), std::pair(sections[5].form, sections[5].layout));
  Stats stats;
  must(table.read_stats(sections[3], stats));
  EXPECT_EQ(std::tuple(stats.count, stats.min, stats.max), std::tuple(48U, 0, 231));
  EXPECT_EQ(table.attributes.at("rho").at("long_name").text, "density");
}

Record with_table(Record part, const std::function<void(PartTable&)>& change) {
  PartTable table = must(decode_part_table(part));
  change(table);
  const Buffer bytes(serialize(table));
  part.body.front() = bytes;
  part.header.chunks.front() = {static_cast<uint32_t>(bytes.size()), checksum(bytes.span())};
  return part;
}

TEST(Part, KeepsEveryKindOfArray) {
  expect_the_sample_part(must(decode_record(join(encode_record(must(SamplePart().build()))))));
}

TEST(Part, AStoredEndingStillOpens) {
  std::ifstream file(std::filesystem::path(STORED_FILES) / "ending-2.record");
  const Record ending = must(decode_record(Buffer(std::string(std::istreambuf_iterator(file), {}))));
  expect_the_sample_part(ending);
  EXPECT_EQ(ending.header.slot, 2);
  EXPECT_EQ(number_in(ending.header.digest), -41);
  EXPECT_EQ(ending.header.label.time, 0.25);
  ASSERT_EQ(ending.header.part->earlier.size(), 1);
  EXPECT_EQ(ending.header.part->earlier[0].digest, (Digest{1, 2}));
}

TEST(Part, MayBeEmpty) {
  const Record part = must(decode_record(join(encode_record(must(build_part({}, {}))))));
  must(check_part(part));
  EXPECT_TRUE(must(decode_part_table(part)).sections.empty());
}

TEST(Part, DigestCoversAllThatAReaderWouldSee) {
  using Change = void (*)(SamplePart&);
  std::set<Digest> digests;
  for (const Change change : std::initializer_list<Change>{
           [](SamplePart&) {}, [](SamplePart& part) { part.place.number = 42; },
           [](SamplePart& part) { part.place.n = 0; }, [](SamplePart& part) { part.values[4][3] = 0; },
           [](SamplePart& part) { part.values.back()[0] = 1; },
           [](SamplePart& part) { part.fields[4].name = "rhp"; },
           [](SamplePart& part) { part.fields[5].dtype = Dtype::kInt32; },
           [](SamplePart& part) { part.fields[0].error = part.fields[2].error = 0.02; },
           [](SamplePart& part) { part.contents.arrays[4].level = 2; },
           [](SamplePart& part) { part.contents.arrays[4].box.start[0] = 4; },
           [](SamplePart& part) { part.contents.attributes.erase("rho"); }}) {
    SamplePart part;
    change(part);
    EXPECT_TRUE(digests.insert(must(part.build()).header.digest).second) << digests.size();
  }
}

TEST(Part, AnotherProgramsResendHasTheSameDigest) {
  SamplePart first;
  first.place.step = 9;
  EXPECT_EQ(must(decode_part_table(must(first.build()))).attributes, first.contents.attributes);
  EXPECT_EQ(must(first.build()).header.digest, must(SamplePart().build()).header.digest);
}

TEST(Part, AnEndingsDigestCoversItsEarlierParts) {
  const auto ending_after = [](Digest earlier) {
    Record last = must(SamplePart().build());
    make_ending(last, {&earlier, 1}, {});
    must(check_header(last.header));
    return last.header.digest;
  };
  EXPECT_EQ(ending_after({1, 2}), ending_after({1, 2}));
  EXPECT_NE(ending_after({1, 2}), ending_after({1, 3}));
}

TEST(Part, BadArraysAreRefusedWithTheCause) {
  using Change = void (*)(SamplePart&);
  for (const auto& [change, words] : std::initializer_list<std::pair<Change, const char*>>{
           {[](SamplePart& part) { part.fields[0].error = 0.02; }, "'speed' is described in two ways"},
           {[](SamplePart& part) { part.contents.arrays[4].box.start[0] = 7; }, "outside the domain"},
           {[](SamplePart& part) { part.contents.arrays[4].level = kMaxLevels; }, "the last is 63"},
           {[](SamplePart& part) { part.contents.arrays.back().values = bytes_of("\xff"); }, "UTF-8"},
           {[](SamplePart& part) {
              part.add_ramp(part.fields[6], ArrayKind::kScalar, 0, {{}, {1, 1, 1}}, 2);
            },
            "'dt' is given two values"},
           {[](SamplePart& part) {
              part.contents.arrays.resize(2 * kMaxArraysInAPart, part.contents.arrays[0]);
            },
            "at most 16384 arrays"},
           {[](SamplePart& part) { part.place.n = kMaxPartsOfASeat; }, "at most 16384 parts"}}) {
    SamplePart part;
    change(part);
    EXPECT_TRUE(fails_with(part.build(), Code::kInvalid, words));
  }
}

TEST(Part, AHelperRefusesATableThatLies) {
  using Change = void (*)(PartTable&);
  for (const auto& [change, words] : std::initializer_list<std::pair<Change, const char*>>{
           {[](PartTable& table) { table.sections[3].error = 3; }, "wider error"},
           {[](PartTable& table) { table.sections[3].form = 99; }, "absent"},
           {[](PartTable& table) { table.sections[3].value = table.sections[4].value; }, "statistics"},
           {[](PartTable& table) { table.sections[4].level = 0; }, "out of order"},
           {[](PartTable& table) { table.sections[0].value = "x"; }, "one float32"},
           {[](PartTable& table) { table.sections.pop_back(); }, "misstates its size"},
           {[](PartTable& table) { table.forms[0].dtype = static_cast<Dtype>(77); }, "type is unknown"}}) {
    EXPECT_TRUE(
        fails_with(check_part(with_table(must(SamplePart().build()), change)), Code::kInvalid, words));
  }
  Record part = must(SamplePart().build());
  part.body.back() = Buffer(std::string(part.body.back().size(), '\xff'));
  EXPECT_TRUE(fails_with(check_part(part), Code::kInvalid, "'speed': it does not decode"));
}

TEST(Writers, AreAllThatARunOfWholeStepsDeclares) {
  const Declaration run = must(normalize({.id = {"jet", "7"}, .writers = 3}));
  EXPECT_THAT(run.slots_in(5), ElementsAre(0, 1, 2));
  must(check_declared(run, must(SamplePart().build()).header));
  EXPECT_FALSE(run.check_block(0, part_slot(3, 0), {}));
  EXPECT_FALSE(run.check_block(0, part_slot(0, kMaxPartsOfASeat - 1), {}));
  EXPECT_TRUE(fails_with(check_declared(run, {}), Code::kInvalid, "takes parts"));
  EXPECT_EQ(describe_difference(run, {.id = run.id, .writers = 4}), "writers is declared as 3, not 4");
  must(normalize({.id = run.id, .writers = kMaxWriters}));
  EXPECT_TRUE(
      fails_with(normalize({.id = run.id, .writers = kMaxWriters + 1}), Code::kInvalid, "limit is 65536"));
  EXPECT_TRUE(
      fails_with(normalize({.id = run.id, .step_stride = 2, .writers = 1}), Code::kInvalid, "step_stride"));
}

}  // namespace
}  // namespace tp
