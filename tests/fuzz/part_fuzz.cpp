// The input is a part's raw size, and its chunks, of which the first is its table.
#include "common/format/pack.hpp"
#include "common/format/part.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tp;
  const auto input =
      deserialize<std::pair<uint64_t, std::vector<std::string>>>(std::as_bytes(std::span(data, size)));
  if (!input) return 0;
  Record part{.header = {.slot = part_slot(0, 0), .part = PartHead{0, input->first}}};
  for (const std::string& chunk : input->second) {
    part.header.chunks.push_back({static_cast<uint32_t>(chunk.size()), checksum(bytes_of(chunk))});
    part.body.emplace_back(chunk);
  }
  if (!check_header(part.header) || !check_part(part)) return 0;
  const PartTable table = decode_part_table(part).value();
  for (const Section& section : table.sections) {
    FieldSpec field = table.field_of(section);
    invariant(normalize_field(field).has_value(), "a section is of a sound field");
    invariant(section.offset + section.size <= part.header.body_size(), "a section lies in the body");
    if (Stats stats; has_boxes(section.kind) && table.read_stats(section, stats)) {
      invariant(serialize(stats) == serialize(deserialize<Stats>(bytes_of(section.value)).value()),
                "statistics read as the library reads them");
    }
  }
  invariant(decode_pack_index(join(encode_pack({&part, 1})).span()).has_value(), "a part can be packed");
  return 0;
}
