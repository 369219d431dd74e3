// Envelopes, records, packs and manifests.
#include "common/format/envelope.hpp"
#include "format/expect.hpp"
#include "format/samples.hpp"

namespace tp {
namespace {

// Every change of one bit, and every cut.
template <class Decode>
void expect_all_damage_is_seen(const Buffer& good, Decode decode) {
  ASSERT_TRUE(decode(good));
  for (size_t bit = 0; bit < good.size() * 8; ++bit) {
    std::string bytes(good.text());
    bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ (1 << bit % 8));
    ASSERT_TRUE(fails_with(decode(Buffer(bytes)), Code::kCorrupt)) << bit;
  }
  for (size_t size = 1; size < good.size(); ++size) {
    ASSERT_TRUE(fails_with(decode(good.slice(0, size)), Code::kCorrupt)) << size;
  }
}

TEST(Envelope, NamesWhatIsWrong) {
  std::string bytes(wrap_bytes(FileKind::kManifest, "abc").text());
  EXPECT_EQ(bytes.substr(0, 16), std::string("TIDE\4\0\1\0\3\0\0\0\0\0\0\0", 16));
  const auto unwrapped = [&](FileKind kind) { return unwrap_bytes(kind, bytes_of(bytes)); };
  EXPECT_TRUE(
      fails_with(unwrapped(FileKind::kPackIndex), Code::kCorrupt, "expected a pack, found a manifest"));
  bytes.back() = 'x';
  EXPECT_TRUE(fails_with(unwrapped(FileKind::kManifest), Code::kCorrupt, "checksum"));
  bytes.pop_back();
  EXPECT_TRUE(fails_with(unwrapped(FileKind::kManifest), Code::kCorrupt, "26 of 27 bytes"));
  bytes[6] = 3;
  EXPECT_TRUE(fails_with(unwrapped(FileKind::kManifest), Code::kCorrupt, "format version 3"));
}

TEST(Record, ComesBackAsItWasOrNotAtAll) {
  for (const Record& record : sample_records()) {
    const Buffer bytes = join(encode_record(record));
    const Record decoded = must(decode_record(bytes));
    EXPECT_EQ(decoded.run, record.run);
    EXPECT_EQ(serialize(decoded.header), serialize(record.header));
    EXPECT_EQ(join(decoded.body).text(), join(record.body).text());
    expect_all_damage_is_seen(bytes, decode_record);
  }
}

TEST(Record, RefusesAnImpossibleHeaderUnderARightChecksum) {
  using Change = void (*)(RecordHeader&);
  for (const Change change : std::initializer_list<Change>{
           [](auto& header) {
             header.box.extent = {1UL << 32, 1UL << 32, 1};
           },
           [](auto& header) { header.box.start[0] = UINT64_MAX; },
           [](auto& header) { header.box.extent[0] = 100'000; },
           [](auto& header) { header.stats.count += 1; }, [](auto& header) { header.error = -1; }}) {
    Record record = sample_records()[0];
    change(record.header);
    EXPECT_TRUE(fails_with(decode_record(join(encode_record(record))), Code::kCorrupt));
    EXPECT_TRUE(fails_with(decode_pack_index(join(encode_pack({&record, 1})).span()), Code::kCorrupt));
  }
}

TEST(Record, OfAnotherTypeIsNotDeclared) {
  RecordHeader header = sample_records()[0].header;
  EXPECT_TRUE(check_declared(sample_declaration(), header));
  header.chunks[0].size = max_encoded_size(header.box.cells() * sizeof(double));
  EXPECT_TRUE(check_header(header));
  EXPECT_TRUE(fails_with(check_declared(sample_declaration(), header), Code::kInvalid, "float32"));
}

TEST(Pack, ItsIndexPointsAtEachBody) {
  const std::vector<Record> records = sample_records();
  const Buffers pieces = encode_pack(records);
  const std::vector<PackEntry> entries = must(decode_pack_index(pieces.front().span()));
  ASSERT_EQ(entries.size(), records.size());
  for (size_t at = 0; at < records.size(); ++at) {
    EXPECT_EQ(join(pieces).slice(entries[at].offset, entries[at].header.body_size()).text(),
              join(records[at].body).text());
  }
  expect_all_damage_is_seen(pieces.front(),
                            [](const Buffer& bytes) { return decode_pack_index(bytes.span()); });
}

TEST(Pack, ItsSectionsGiveOneIndexFromTheFileAndFromTheirEnvelopes) {
  const std::vector<Record> records = sample_records();
  for (const size_t in_last : {0, 1}) {
    PackContents pack;
    for (size_t at = 0; at + in_last < records.size(); ++at) pack.add_section({&records[at], 1});
    const Buffer start = join(pack.pieces);
    EXPECT_EQ(start.size() % 4096, 0);
    pack.add_last_section(std::span(records).last(in_last));
    const Buffer file = join(pack.pieces);
    for (const auto& entries :
         {must(decode_pack_index(file.span())), must(decode_pack_envelopes(join(pack.envelopes).span()))}) {
      ASSERT_EQ(entries.size(), records.size());
      for (size_t at = 0; at < records.size(); ++at)
        EXPECT_EQ(file.slice(entries[at].offset, entries[at].header.body_size()).text(),
                  join(records[at].body).text());
    }
    EXPECT_TRUE(check_pack(file));
    EXPECT_TRUE(fails_with(check_pack(start), Code::kCorrupt, "cut short"));
    expect_all_damage_is_seen(join(pack.envelopes),
                              [](const Buffer& bytes) { return decode_pack_envelopes(bytes.span()); });
  }
}

TEST(Manifest, LeavesOutALabelThatIsDisputed) {
  std::vector<Record> records = sample_records();
  records[1].header.label = {.cycle = 9, .time = 0.5};
  records[3].header.label = {.cycle = 9, .time = 7};
  const Manifest manifest =
      build_manifest(sample_declaration(), 0, packed("a.pack", join(encode_pack(records))));
  EXPECT_EQ(manifest.label.time, std::nullopt);
  EXPECT_EQ(manifest.label.cycle, 9);
}

TEST(Manifest, CountsEachSlotOnceInAnyOrder) {
  std::vector<Record> records = sample_records();
  records[1].header.label.time = 0.5;
  records[3].header.label = {.cycle = 9, .time = 0.5};
  std::vector<PackedRecord> found = packed("a.pack", join(encode_pack(records)));
  std::ranges::reverse(found);
  found.push_back({"repeat.pack", found.back().entry});
  const Manifest manifest = build_manifest(sample_declaration(), 0, found);
  EXPECT_THAT(manifest.files, testing::ElementsAre("a.pack"));
  EXPECT_EQ(manifest.label.time, 0.5);
  EXPECT_EQ(manifest.label.cycle, 9);
  const FieldResult& rho = manifest.fields.at(0);
  EXPECT_EQ(rho.stats.count, 64);
  EXPECT_EQ(rho.stats.mean, 0.75);
  EXPECT_EQ(rho.error, 0.25);
  EXPECT_EQ(manifest.fields.at(1).blocks.at(2).block, 2);
}

TEST(Manifest, ComesBackAsItWasOrNotAtAll) {
  const Declaration declaration = sample_declaration();
  const auto decode = [&](const Buffer& bytes) { return decode_manifest(declaration, bytes.span()); };
  const Buffer bytes = encode_manifest(sample_manifest());
  EXPECT_EQ(encode_manifest(must(decode(bytes))).text(), bytes.text());
  EXPECT_TRUE(fails_with(decode(Buffer()), Code::kCorrupt));
  expect_all_damage_is_seen(bytes, decode);
}

TEST(Manifest, RefusesWhatDoesNotFitItsDeclaration) {
  using Change = void (*)(Manifest&, StoredBlock&);
  for (const Change change : std::initializer_list<Change>{
           [](auto&all, auto&) { all.files[0] = "../../other"; }, [](auto&all, auto&) { all.step = 1; },
           [](auto&all, auto&) { all.fields[1].field = 2; },
           [](auto&all, auto&) { all.fields[1] = all.fields[0]; },
           [](auto&all, auto&) { all.fields[0].attachments.push_back({.name = "../x.png"}); },
           [](auto&all, auto&) { all.fields[0].attachments.push_back({.name = "x.png", .file = 1}); },
           [](auto&, auto&block) { block.block = 1; }, [](auto&, auto&block) { block.file = 1; },
           [](auto&, auto&block) { block.offset = UINT64_MAX; },
           [](auto&, auto&block) { block.box.start[0] = 4; }, [](auto&, auto&block) { block.chunks.clear(); },
           [](auto&, auto&block) { block.chunks[0].size = UINT32_MAX; }}) {
    Manifest manifest = sample_manifest();
    change(manifest, manifest.fields[0].blocks[0]);
    EXPECT_TRUE(
        fails_with(decode_manifest(sample_declaration(), encode_manifest(manifest).span()), Code::kCorrupt));
  }
}

}  // namespace
}  // namespace tp
