#include "common/format/part.hpp"

#include <cmath>

#include "common/format/chunks.hpp"
#include "common/format/packed_stats.hpp"
#include "common/format/text.hpp"

namespace tp {
namespace {

Result<> check_kind(const Section& section, const FieldSpec& form) {
  if (section.kind > ArrayKind::kText) return fail(Code::kInvalid, "its kind is unknown");
  const uint32_t levels = section.kind == ArrayKind::kBoxes ? kMaxLevels : 1;
  if (section.level >= levels)
    return fail(Code::kInvalid, "it has level {}, and the last is {}", section.level, levels - 1);
  if (section.kind == ArrayKind::kBoxes) return {};
  if (form.rank() != 1 || form.shape[2] != (section.kind == ArrayKind::kRows ? kMaxRows : 1))
    return fail(Code::kInvalid, "its shape does not fit its kind");
  if (section.kind == ArrayKind::kRows && section.name.find('/') == std::string_view::npos)
    return fail(Code::kInvalid, "it is a column of no table");
  if (section.kind == ArrayKind::kScalar && section.value.size() != size_of(form.dtype))
    return fail(Code::kInvalid, "it does not hold one {}", type_text(form.dtype));
  if (section.kind != ArrayKind::kText) return {};
  if (form.dtype != Dtype::kUint8) return fail(Code::kInvalid, "its text is not made of bytes");
  if (section.value.size() > kMaxTextBytes) {
    return fail(Code::kInvalid, "its text has {} bytes, and the limit is {}", section.value.size(),
                kMaxTextBytes);
  }
  return check_text("its text", section.value, "\t\n\v\f\r\x1b");
}

Result<> check_section(const PartTable& table, const Section& section) {
  if (section.form >= table.forms.size() || section.layout >= table.layouts.size())
    return fail(Code::kInvalid, "its form or layout is absent");
  if (!std::isfinite(section.error) || section.error < 0)
    return fail(Code::kInvalid, "its error is impossible");
  if (!section.units.empty()) {
    if (Result<> named = check_name("the text of its units", section.units); !named) return named;
  }
  const FieldSpec& form = table.forms[section.form];
  for (const Box& box : table.layouts[section.layout]) {
    if (!has_boxes(section.kind) || !lies_in(box, form.domain()))
      return fail(Code::kInvalid, "its box ({}) lies outside the domain", box_text(form, box));
    if (box.cells() == 0 || !is_block_sized(box, form.dtype))
      return fail(Code::kInvalid, "its box ({}) is empty or too large", box_text(form, box));
  }
  const auto fits = [&](const Box& box, Rim rim) { return is_rim_of(form, box, rim); };
  if (!section.rims.empty() && !std::ranges::equal(table.layouts[section.layout], section.rims, fits))
    return fail(Code::kInvalid, "its rims do not fit its boxes");
  return check_kind(section, form);
}

Result<> check_step_attributes(const StepAttributes& attributes) {
  size_t bytes = 0;
  for (const auto& [field, of_field] : attributes) {
    if (Result<> named = field.empty() ? Result<>() : check_name("a field's name", field); !named)
      return named;
    if (Result<> checked = check_attributes(of_field); !checked) return checked;
    bytes += size_in_bytes(of_field);
  }
  if (bytes <= kMaxAttributeBytes) return {};
  return fail(Code::kInvalid, "the attributes have {} bytes in all, and the limit is {}", bytes,
              kMaxAttributeBytes);
}

// Gives each section its place in the body.
Result<> place_sections(PartTable& table, const RecordHeader& header) {
  const std::vector<StoredChunk>& stored = header.chunks;
  size_t next = 1;
  uint64_t offset = stored.front().size;
  ChunksOfSections cut(table);
  for (Section& section : table.sections) {
    section.first_chunk = static_cast<uint32_t>(next);
    section.offset = offset;
    uint64_t cells = 0;
    for (const Chunk& chunk : cut.of(section)) {
      if (next == stored.size() || stored[next].size > max_encoded_size(chunk.size))
        return fail(Code::kInvalid, "its chunks do not fit its boxes");
      offset += stored[next++].size;
      cells += chunk.box.cells();
      if (cells > section.cells) continue;
      section.chunk_count = static_cast<uint32_t>(next) - section.first_chunk;
      section.size = offset - section.offset;
    }
  }
  if (next < stored.size()) return fail(Code::kInvalid, "it has chunks of no box");
  return {};
}

Result<> check_encoding_of(const PartTable& table, const Section& section, std::span<const Chunk> chunks,
                           const RecordHeader& header, ByteSpan body, Stats& stats) {
  if (Result<> read = table.read_stats(section, stats); !read) return read;
  const FieldSpec& form = table.forms[section.form];
  if (!keeps_bound(form, stats, section.error))
    return fail(Code::kInvalid, "it was compressed with a wider error than it allows");
  body = body.subspan(section.offset);
  auto stored = header.chunks.begin() + section.first_chunk;
  for (const Chunk& chunk : chunks) {
    if (const Result<> sound = check_chunk(form.dtype, chunk.box.folded(), body.first(stored->size)); !sound)
      return fail(Code::kInvalid, "it does not decode: {}", sound.error().message);
    body = body.subspan(stored++->size);
  }
  return {};
}

Error of_section(const Section& section, const Error& error) {
  return {Code::kInvalid, fmt::format("field '{}': {}", section.name, error.message)};
}

}  // namespace

FieldSpec PartTable::field_of(const Section& section) const {
  FieldSpec field = forms[section.form];
  field.name = section.name;
  field.units = section.units;
  return field;
}

Result<> PartTable::read_stats(const Section& section, Stats& stats) const {
  if (!unpack_stats(section.value, stats) || !stats_fit(stats, forms[section.form].dtype, section.cells))
    return fail(Code::kCorrupt, "its statistics are impossible");
  return {};
}

std::span<const Chunk> ChunksOfSections::of(const Section& section) {
  const std::pair key(section.layout, table_.forms[section.form].dtype);
  if (std::exchange(last_, key) == key && last_rims_ == section.rims) return chunks_;
  last_rims_ = section.rims;
  chunks_.clear();
  const std::vector<CutBox>& boxes = table_.layouts[key.first];
  for (const Box& box : boxes) std::ranges::copy(chunks_of(box, key.second), std::back_inserter(chunks_));
  for (size_t i = 0; i < section.rims.size(); ++i) {
    std::ranges::copy_if(chunks_with_rim(boxes[i], section.rims[i], key.second), std::back_inserter(chunks_),
                         [&](const Chunk& chunk) { return is_in_rim(chunk, boxes[i]); });
  }
  return chunks_;
}

Result<uint64_t> measure_part_table(PartTable& table) {
  if (std::max({table.sections.size(), table.forms.size(), table.layouts.size()}) > kMaxArraysInAPart)
    return fail(Code::kInvalid, "a part has at most {} arrays", kMaxArraysInAPart);
  for (FieldSpec& form : table.forms) {
    if (!form.name.empty() || !form.units.empty() || !form.attributes.empty())
      return fail(Code::kInvalid, "a form has a name, units or attributes");
    form.name = "of a part";
    if (const Result<> sound = normalize_field(form); !sound) return fail(sound.error());
    form.name.clear();
  }
  uint64_t bytes = 0;
  size_t arrays = 0;
  const Section* before = nullptr;
  for (Section& section : table.sections) {
    if (const Result<> named = check_name("a field's name", section.name); !named) return fail(named.error());
    if (const Result<> sound = check_section(table, section); !sound)
      return fail(of_section(section, sound.error()));
    if (before != nullptr && std::pair(before->name, before->level) >= std::pair(section.name, section.level))
      return fail(Code::kInvalid, "a part's sections are out of order");
    before = &section;
    section.cells = 0;
    for (const Box& box : table.layouts[section.layout]) section.cells += box.cells();
    bytes += has_boxes(section.kind) ? section.cells * size_of(table.forms[section.form].dtype)
                                     : section.value.size();
    arrays += table.layouts[section.layout].size();
    if (arrays > kMaxArraysInAPart || bytes > kMaxPartBytes)
      return fail(Code::kInvalid, "a part has at most {} arrays and {} bytes", kMaxArraysInAPart,
                  kMaxPartBytes);
  }
  if (table.repeated.size() > kMaxAttributeBytes / kLeastLongAttributeBytes)
    return fail(Code::kInvalid, "a part repeats too many attributes");
  for (const auto& [name, repeated] : table.repeated) {
    if ((!name.first.empty() && !check_name("a name", name.first)) || !check_name("a name", name.second))
      return fail(Code::kInvalid, "a repeated attribute's name is impossible");
  }
  return check_step_attributes(table.attributes).map([&] { return bytes; });
}

Result<PartTable> decode_part_table(const RecordHeader& header, Buffer table) {
  if (table.size() != header.chunks.front().size || checksum(table.span()) != header.chunks.front().checksum)
    return fail(Code::kCorrupt, "a part is damaged: its table's checksum is wrong");
  Result<PartTable> read = deserialize<PartTable>(table.span());
  if (!read) return read;
  read->bytes = std::move(table);
  const Result<> sound = measure_part_table(*read).and_then([&](uint64_t bytes) {
    return bytes == header.part->raw_bytes ? place_sections(*read, header)
                                           : fail(Code::kInvalid, "it misstates its size");
  });
  if (!sound) return fail(Code::kCorrupt, "a part is malformed: {}", sound.error().message);
  return read;
}

Result<PartTable> decode_part_table(const Record& part) {
  const size_t size = part.header.chunks.front().size;
  const Buffer start =
      !part.body.empty() && part.body.front().size() >= size ? part.body.front() : join(part.body);
  return decode_part_table(part.header, start.slice(0, size));
}

Result<> check_part(const Record& part) {
  const Result<PartTable> table = decode_part_table(part);
  if (!table) return fail(Error{Code::kInvalid, table.error().message});
  const Buffer body = join(part.body);
  ChunksOfSections cut(*table);
  Stats stats;
  for (const Section& section : table->sections) {
    if (!has_boxes(section.kind)) continue;
    const Result<> sound =
        check_encoding_of(*table, section, cut.of(section), part.header, body.span(), stats);
    if (!sound) return fail(of_section(section, sound.error()));
  }
  return {};
}

}  // namespace tp
