#include "common/format/record.hpp"

#include <cmath>

#include "common/format/chunks.hpp"
#include "common/format/envelope.hpp"
#include "common/format/part.hpp"
#include "common/format/text.hpp"

namespace tp {
namespace {

struct Head {
  RunId run;
  RecordHeader header;
  MSGPACK_DEFINE(run, header)

  [[nodiscard]] uint16_t format_version() const { return header.format_version(); }
};

Result<> check_part_header(const RecordHeader& header) {
  const PartHead& part = *header.part;
  const auto is_too_large = [](const StoredChunk& chunk) {
    return chunk.size > max_encoded_size(kMaxChunkBytes);
  };
  if (header.chunks.empty() || header.chunks.front().size > kMaxTableBytes ||
      part.raw_bytes > kMaxPartBytes || header.body_size() > kMaxBlockBytes ||
      std::ranges::any_of(std::span(header.chunks).subspan(1), is_too_large))
    return fail(Code::kCorrupt, "a part has no table, or is too large");
  if (header.box != Box() || header.error != 0 || !header.stats.parts.empty() || !header.stats.plausible(0))
    return fail(Code::kCorrupt, "a part has a box or statistics of its own");
  const auto has_too_many = [](const EarlierPart& earlier) { return earlier.holders.size() > kMaxHolders; };
  const bool is_sound = is_ending(header.slot) ? number_in(header.digest) == part.number &&
                                                     part.earlier.size() < kMaxPartsOfASeat &&
                                                     std::ranges::none_of(part.earlier, has_too_many)
                                               : part.earlier.empty();
  return is_sound ? Result<>() : fail(Code::kCorrupt, "a part's number or earlier parts do not fit its slot");
}

}  // namespace

uint64_t memory_of(const Stats& stats) {
  uint64_t bytes = sizeof stats + stats.histogram.counts.size() * sizeof(uint64_t);
  bytes += stats.log_histogram.bins.size() * sizeof(LogBin);
  for (const Stats& part : stats.parts) bytes += memory_of(part);
  return bytes;
}

uint64_t memory_of(const RecordHeader& header) {
  const size_t earlier = header.part ? header.part->earlier.size() : 0;
  return sizeof header + earlier * (sizeof(EarlierPart) + kMaxHolders * sizeof(uint64_t)) +
         memory_of(header.stats) + header.chunks.size() * sizeof(StoredChunk);
}

bool chunks_fit(const Box& box, Dtype dtype, std::span<const StoredChunk> chunks, Rim rim) {
  const auto fits = [](const StoredChunk& stored, const Chunk& raw) {
    return stored.size <= max_encoded_size(raw.size);
  };
  return is_block_sized(box, dtype) && rim == rim_between(box, with_rim(box, rim), dtype) &&
         std::ranges::equal(chunks, chunks_with_rim(box, rim, dtype), fits);
}

uint64_t cells_counted(const Stats& stats) {
  return (stats.count + stats.nan_count + stats.inf_count + stats.fill_count) /
         std::max<size_t>(stats.components(), 1);
}

bool stats_fit(const Stats& stats, Dtype dtype, uint64_t cells) {
  return stats.components() == (cells == 0 ? 1 : components_of(dtype)) && stats.plausible(cells);
}

bool keeps_bound(const FieldSpec& field, const Stats& stats, double error) {
  return stats.count == 0 || error <= codec_settings(field, scale_of(field, {stats.min, stats.max})).error;
}

Result<> check_header(const RecordHeader& header) {
  if (header.part) return check_part_header(header);
  // A record does not say its type: the declaration does. One type of each width stands for all.
  const auto fits = [&](Dtype scalar) {
    const size_t components = std::min(header.stats.components(), kMaxComponents);
    return chunks_fit(header.box, with_components(scalar, components), header.chunks, header.rim);
  };
  if (std::ranges::none_of(std::array{Dtype::kFloat32, Dtype::kFloat64, Dtype::kInt16, Dtype::kInt8}, fits)) {
    return fail(Code::kCorrupt, "a record's chunks do not fit its box");
  }
  if (!std::isfinite(header.error) || header.error < 0 || !header.stats.plausible(header.box.cells())) {
    return fail(Code::kCorrupt, "a record's statistics are impossible");
  }
  return {};
}

Result<> check_declared(const Declaration& declaration, const RecordHeader& header) {
  if (auto declared = declaration.check_block(header.step, header.slot, header.box); !declared)
    return declared;
  if (header.part.has_value() != (declaration.writers > 0))
    return fail(Code::kInvalid, "a run takes parts if it declares writers, and blocks if it declares fields");
  if (header.part) return {};
  const FieldSpec& field = declaration.field_at(header.slot);
  if (chunks_fit(header.box, field.dtype, header.chunks, header.rim) &&
      is_rim_of(field, header.box, header.rim) && stats_fit(header.stats, field.dtype, header.box.cells()))
    return {};
  return fail(Code::kInvalid, "a record of field '{}' does not hold {} values", field.name,
              type_text(field.dtype));
}

Buffers encode_record(const Record& record) {
  Buffers pieces{wrap(FileKind::kRecord, Head{record.run, record.header})};
  pieces.insert(pieces.end(), record.body.begin(), record.body.end());
  return pieces;
}

Result<Record> decode_record_head(ByteSpan bytes) {
  auto head = unwrap<Head>(FileKind::kRecord, bytes);
  if (!head) return fail(head.error());
  return check_header(head->header).map([&] {
    return Record{std::move(head->run), std::move(head->header), {}};
  });
}

Result<> check_body(const RecordHeader& header, const Buffers& body) {
  if (total_size(body) != header.body_size())
    return fail(Code::kCorrupt, "a record's body has {} bytes instead of {}", total_size(body),
                header.body_size());
  auto piece = body.begin();
  size_t used = 0;
  Buffers parts;
  for (const StoredChunk& chunk : header.chunks) {
    parts.clear();
    for (size_t left = chunk.size; left > 0; left -= parts.back().size()) {
      for (; used == piece->size(); used = 0) ++piece;
      parts.push_back(piece->slice(used, std::min(left, piece->size() - used)));
      used += parts.back().size();
    }
    if ((parts.size() == 1 ? checksum(parts.front().span()) : checksum_of_pieces(parts)) != chunk.checksum)
      return fail(Code::kCorrupt, "a record is damaged: a chunk's checksum is wrong");
  }
  return {};
}

Result<> check_body(const RecordHeader& header, ByteSpan body) {
  return check_body(header, Buffers{Buffer::borrow(body)});
}

Result<Record> decode_record(const Buffer& bytes) {
  Result<Record> record = decode_record_head(bytes.span());
  if (!record) return record;
  const size_t head_size = *envelope_size(FileKind::kRecord, bytes.span());
  record->body = {bytes.slice(head_size, bytes.size() - head_size)};
  return check_body(record->header, record->body.front().span()).map([&] { return std::move(*record); });
}

}  // namespace tp
