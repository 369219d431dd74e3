#include "common/format/part_builder.hpp"

#include <deque>

#include "common/codec/floats.hpp"
#include "common/format/chunks.hpp"
#include "common/format/distinct.hpp"
#include "common/format/missing_value.hpp"
#include "common/format/no_data.hpp"

namespace tp {
namespace {

// More chunks than this are cheaper to copy into one buffer than to pass on one by one.
constexpr size_t kMostLooseChunks = 64;

using ArrayGroup = std::span<const PartArray* const>;  // Those of one section, in the order of their calls.

std::pair<std::string_view, uint32_t> section_key(const PartArray* array) {
  return {array->field->name, array->level};
}

// A fill value of NaN is equal only as bytes.
Result<> check_agreement(ArrayGroup group) {
  const PartArray& first = *group.front();
  const FieldSpec* agreed = first.field;
  for (const PartArray* array : group.subspan(1)) {
    if (array->kind != first.kind || (array->field != agreed && *array->field != *agreed &&
                                      serialize(*array->field) != serialize(*agreed)))
      return fail(Code::kInvalid, "field '{}' is described in two ways in one step", first.field->name);
    agreed = array->field;
    if (!has_boxes(first.kind) && !std::ranges::equal(array->values, first.values))
      return fail(Code::kInvalid, "field '{}' is given two values in one step", first.field->name);
  }
  return {};
}

bool is_long(const Attributes::value_type& attribute) {
  return size_in_bytes(attribute) >= kLeastLongAttributeBytes;
}

struct RawChunk {
  Extent extent;
  Buffer values;
  bool counts;  // Unless it is of a rim.
};

class PartMaker {
 public:
  // All of the table that does not depend on the codec.
  Result<> describe(const PartContents& contents) {
    for (const PartArray& array : contents.arrays) arrays_.push_back(&array);
    std::ranges::stable_sort(arrays_, {}, section_key);
    for (auto first = arrays_.begin(); first != arrays_.end();) {
      const auto end = std::find_if(first, arrays_.end(), [&](const PartArray* array) {
        return section_key(array) != section_key(*first);
      });
      groups_.emplace_back(std::exchange(first, end), end);
      if (Result<> agreed = check_agreement(groups_.back()); !agreed) return agreed;
      add_section(groups_.back());
    }
    table_.attributes = contents.attributes;
    return measure_part_table(table_).map([&](uint64_t bytes) {
      raw_bytes_ = bytes;
      digests_.push_back(digest_of(bytes_of(serialize(table_))));
      if (!contents.leaves_out_long_ones) return;
      for (auto& [owner, attributes] : table_.attributes) std::erase_if(attributes, is_long);
    });
  }

  Result<Record> encode(const PartPlace& place) {
    RecordHeader& header = record_.header;
    header = {.step = place.step,
              .slot = part_slot(place.seat, place.n),
              .part = PartHead{place.number, raw_bytes_}};
    record_.run = place.run;
    header.chunks.resize(1);
    record_.body.resize(1);
    for (size_t i = 0; i < groups_.size(); ++i) {
      table_.sections[i].mark = missing_value_of(*groups_[i].front()->field);
      if (has_boxes(table_.sections[i].kind)) encode_section(table_.sections[i], groups_[i]);
    }
    const Buffer& table = record_.body.front() = Buffer(serialize(table_));
    if (table.size() > kMaxTableBytes) {
      return fail(Code::kInvalid, "a part's texts and descriptions have {} bytes, and the limit is {}",
                  table.size(), kMaxTableBytes);
    }
    header.chunks.front() = {static_cast<uint32_t>(table.size()), checksum(table.span())};
    digests_.push_back({header.slot, static_cast<uint64_t>(place.number)});
    header.digest = digest_of(std::as_bytes(std::span(digests_)));
    if (record_.body.size() > kMostLooseChunks) record_.body = {join(record_.body)};
    return std::move(record_);
  }

 private:
  void add_section(ArrayGroup group) {
    const PartArray& first = *group.front();
    form_ = *first.field;
    form_.name.clear();
    form_.units.clear();
    form_.attributes.clear();
    boxes_.clear();
    for (const PartArray* array : group) {
      if (has_boxes(first.kind) && array->box.cells() > 0) boxes_.push_back({array->box, array->inset});
    }
    // Most fields are like the one before.
    const Section* const before = table_.sections.empty() ? nullptr : &table_.sections.back();
    const bool has_its_form = before != nullptr && table_.forms[before->form] == form_;
    const bool has_its_layout = before != nullptr && table_.layouts[before->layout] == boxes_;
    table_.sections.push_back({.name = first.field->name,
                               .units = first.field->units,
                               .kind = first.kind,
                               .level = first.level,
                               .form = has_its_form ? before->form : forms_.position_of(form_),
                               .layout = has_its_layout ? before->layout : layouts_.position_of(boxes_),
                               .value = has_boxes(first.kind) ? "" : Buffer::borrow(first.values).text()});
  }

  void encode_section(Section& section, ArrayGroup group) {
    const FieldSpec& field = *group.front()->field;
    const MarkTwins twins = MarkTwins::to_send(field);
    std::optional<ValueRange> range;
    raw_.clear();
    const bool has_rims = !field.holes && field.nodal != decltype(field.nodal){};
    for (const PartArray* array : group) {
      invariant(array->values.size() == with_rim(array->box, array->rim).cells() * size_of(field.dtype),
                "an array fills its box");
      if (has_rims && array->box.cells() > 0) section.rims.push_back(array->rim);
      for (const Chunk& chunk : chunks_with_rim(array->box, array->rim, field.dtype)) {
        const ByteSpan given = array->values.subspan(chunk.offset, chunk.size);
        raw_.push_back({chunk.box.folded(), twins.replaced_in(given).value_or(Buffer::borrow(given)),
                        !is_in_rim(chunk, array->box)});
        if (raw_.back().counts) digests_.push_back(digest_of(raw_.back().values.span()));
        if (!counts_in_range(field, chunk, array->box)) continue;
        if (const auto own = value_range(field.dtype, raw_.back().values.span(), field.fill_value))
          range = range ? ValueRange{std::min(range->min, own->min), std::max(range->max, own->max)} : *own;
      }
    }
    if (has_rims) std::ranges::stable_partition(raw_, &RawChunk::counts);
    const CodecSettings settings = codec_settings(field, range ? scale_of(field, *range) : 0);
    const NoData no_data(field);
    Stats stats;
    for (const auto& [extent, values, counts] : raw_) {
      EncodedChunk encoded = no_data.encode(settings, extent, values.span());
      if (counts) stats.merge(encoded.stats);
      record_.header.chunks.push_back(
          {static_cast<uint32_t>(encoded.bytes.size()), checksum(encoded.bytes.span())});
      record_.body.push_back(std::move(encoded.bytes));
    }
    section.error = settings.error;
    section.value = stats_.emplace_back(serialize(stats));
  }

  PartTable table_;
  DistinctValues<FieldSpec> forms_{table_.forms};
  DistinctValues<std::vector<CutBox>> layouts_{table_.layouts};
  std::vector<const PartArray*> arrays_;
  std::vector<ArrayGroup> groups_;  // One for each section.
  std::deque<std::string> stats_;   // The sections point at them.
  std::vector<Digest> digests_;
  uint64_t raw_bytes_ = 0;
  Record record_;
  // Only so that their memory serves every section.
  FieldSpec form_;
  std::vector<CutBox> boxes_;
  std::vector<RawChunk> raw_;
};

}  // namespace

Result<Record> build_part(const PartPlace& place, const PartContents& contents) {
  invariant(place.seat < kMaxWriters, "the seat is one of a run");
  if (place.n >= kMaxPartsOfASeat)
    return fail(Code::kInvalid, "a writer's step has at most {} parts", kMaxPartsOfASeat);
  const codec::DefaultFloatMode float_mode;
  PartMaker maker;
  return maker.describe(contents).and_then([&] { return maker.encode(place); });
}

bool are_sent_apart(const StepAttributes& attributes) {
  constexpr size_t kLeastBytesApart = 4096;  // Fewer are not worth a request and a file.
  size_t bytes = 0;
  for (const auto& [owner, named] : attributes) {
    for (const auto& attribute : named) bytes += is_long(attribute) ? size_in_bytes(attribute) : 0;
  }
  return bytes >= kLeastBytesApart;
}

StepAttributes long_ones_among(StepAttributes attributes) {
  for (auto& [owner, named] : attributes) std::erase_if(named, std::not_fn(is_long));
  std::erase_if(attributes, [](const auto& one) { return one.second.empty(); });
  return attributes;
}

void name_part_of_attributes(Record& ending, const Digest& part) {
  ending.header.part->earlier.push_back({part});
}

void make_ending(Record& last, std::span<const Digest> earlier, const StepLabel& label) {
  RecordHeader& header = last.header;
  invariant(header.part && !is_ending(header.slot), "a part becomes an ending once");
  std::vector<Digest> all(earlier.begin(), earlier.end());
  all.push_back(header.digest);
  header.slot = seat_of(header.slot);
  header.digest = {checksum(std::as_bytes(std::span(all))), static_cast<uint64_t>(header.part->number)};
  header.label = label;
  for (const Digest& digest : earlier) header.part->earlier.push_back({digest});
}

}  // namespace tp
