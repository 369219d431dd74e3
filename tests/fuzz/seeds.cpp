// Writes valid inputs for the fuzzers to start from, into FOLDER/NAME_fuzz/.
#include <filesystem>
#include <fstream>

#include "common/format/envelope.hpp"
#include "common/format/ledger_snapshot.hpp"
#include "common/format/step_index.hpp"
#include "common/protocol/send.hpp"
#include "common/store/lasting_attributes.hpp"
#include "common/store/shard_table.hpp"
#include "common/store/upkeep_files.hpp"
#include "format/sample_part.hpp"
#include "format/samples.hpp"
#include "operator/migrate/old_formats.hpp"
#include "publish/whole_samples.hpp"

int main(int count, char** arguments) {
  using namespace tp;
  invariant(count == 2, "the only argument is a folder");
  auto write = [&, number = 0](const std::string& fuzzer, std::string_view bytes) mutable {
    const std::filesystem::path folder = std::filesystem::path(arguments[1]) / (fuzzer + "_fuzz");
    std::filesystem::create_directories(folder);
    std::ofstream(folder / fmt::format("seed-{}", number++)) << bytes;
  };
  const auto contents = [](const Buffer& envelope) {
    return std::string(envelope.text().substr(kEnvelopeHeaderBytes));
  };

  write("declaration", serialize(sample_declaration()));
  Declaration huge = sample_declaration();
  huge.fields.front().origin[0] = 0x1p64;  // See unchecked.txt.
  write("declaration", serialize(huge));
  Declaration torn = sample_declaration();
  torn.id.name = "caf\xe9";
  write("declaration", serialize(torn));
  Declaration rich = sample_declaration();
  rich.attributes = {{"title", {"jet"}}, {"grid", {.integers = {4, 6}}}};
  rich.fields.back().dtype = with_components(Dtype::kInt16, 3);
  rich.fields.back().axis_names = {"", "lat", "lon"};
  rich.fields.push_back({.name = "lon", .dimensions = 1, .shape = {1, 1, 6}, .is_static = true});
  write("declaration", serialize(rich));
  rich.derived = {{"ddx(lon)**2", {.name = "slope", .dimensions = 1, .shape = {1, 1, 1}}}};
  write("declaration", serialize(rich));
  write("condition",
        "max(u[0]) / std(`a b`) > 2 * pi or not step % 10 == 0 & minimum(dt, features(u)) <= time");
  write("summary", serialize(Manifest{.fields = {{.analysis_json = "{}", .attachments = {{"a.png"}}}}}));
  write("expression", "where(u[1] > 0 & not `a b` <= 1e-3, qcriterion(u[0], v, w), -ddz(v % 2)**2)");
  migrate::OldPart part{.run = {"jet", "7"}, .config = ConfigId{1}, .base = 5, .window = 9};
  part.votes = {{.slot = 1, .ballot = {1}}};
  migrate::OldEntry entry{.ledger = {part.config, 1, {{"a"}, {"b"}}}};
  const LedgerSnapshot snapshot{.blocks = {{.slot = 2}}};
  for (const ConfigId origin : {ConfigId{}, part.config}) {
    part.origin.id = entry.ledger.origin.id = origin;
    const std::vector journals(2, std::vector{part});
    write("old_ledger", serialize(std::tuple(journals, entry, snapshot, std::vector{entry.ledger}, 1, 0)));
  }
  const Record sample = SamplePart().build().value();
  std::vector<std::string_view> chunks(sample.body.size());
  std::ranges::transform(sample.body, chunks.begin(), &Buffer::text);
  write("part", serialize(std::pair(sample.header.part->raw_bytes, chunks)));
  const whole_samples::TinyStep tiny;
  write("pack", contents(tiny.pack[0]));
  const IndexDraft& index = tiny.draft.index;
  char form = 0;  // See whole_step_fuzz.cpp.
  for (const Buffer& envelope :
       {index.places[0][0], index.places[0][1], index.places[0].at(2), tiny.pack[1],
        encode_manifest(tiny.draft.manifest),
        encode_attribute_layer({{1}, {{{"", "a"}, Attribute{.text = "b"}}, {{"u", "c"}, ValueFile{}}}}),
        wrap(FileKind::kAttributeValue, Attribute{.text = "b"})})
    write("whole_step", form++ + contents(envelope));
  write("envelope", encode_manifest(sample_manifest()).text());
  write("shard_table",
        serialize(ShardTable{"set", 2, "", {{"/a"}, {"/b", ShardState::kRetired, {0, 2}}, {"/c"}}}));
  write("upkeep", serialize(UpkeepNote{{"jet", "0"}, 9, {{4, {2, RunId{"jet.over4", "0"}}}}, true, 8, 3}));
  write("manifest", serialize(sample_manifest()));
  write("pack", contents(encode_pack(sample_records()).front()));
  for (const Record& record : sample_records()) {
    const std::string head = contents(encode_record(record).front());
    invariant(head.size() <= UINT8_MAX, "the head's length fits in a byte");
    const std::string body(join(record.body).text());
    write("record", fmt::format("{}{}{}", static_cast<char>(head.size()), head, body));
    const auto write_piece = [&](OfferPiece offer, std::string_view bytes) {
      offer.step.run = record.run;
      const std::string text = serialize(offer);
      write("arrival", fmt::format("{}{}{}", static_cast<char>(text.size()), text, bytes));
    };
    const RecordHeader& header = record.header;
    const Buffer encoded = join(encode_record(record));
    write_piece({.records = {encoded.size()}}, encoded.text());
    write_piece({.raw = {{header.slot, header.digest, header.box}}},
                std::string(header.box.cells() * sizeof(float), 0));
    write_piece({}, body);
    // For float32 chunks of this extent: see codec_fuzz.cpp.
    const auto less_one = [&](size_t axis) { return static_cast<char>(record.header.box.extent[axis] - 1); };
    write("codec", std::string{0, less_one(0), less_one(1), less_one(2)} + body);
  }
}
