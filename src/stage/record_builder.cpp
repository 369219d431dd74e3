#include "stage/record_builder.hpp"

namespace tp {

RecordBuilder::RecordBuilder(const Declaration& declaration, const Offer& offer) : offer_(offer) {
  const FieldSpec& field = declaration.field_at(offer.block.slot);
  range_relative_ = field.bound == BoundKind::kRangeRelative;
  settings_ = codec_settings(field, offer.value_range);
  chunks_ = chunks_of(offer.box, field.dtype);
  pieces_.resize(chunks_.size());
  missing_bytes_ = declaration.raw_bytes(offer.block.slot, offer.box);
}

void RecordBuilder::add_lead(const Buffer& bytes) {
  if (bytes.empty() || lead_.size() + bytes.size() > max_encoded_size(kMaxChunkBytes)) return;
  lead_ = lead_.empty() ? bytes : join({lead_, bytes});
}

Result<> RecordBuilder::add(const ChunkData& message, const Buffer& payload) {
  if (message.lead_bytes == 0) return add_whole(message, payload);
  if (message.lead_bytes != lead_.size()) return {};  // It was sent under an earlier grant.
  return add_whole(message, join({std::exchange(lead_, {}), payload}));
}

Result<> RecordBuilder::add_whole(const ChunkData& message, const Buffer& payload) {
  if (message.chunk >= chunks_.size())
    return fail(Code::kInvalid, "the block has no chunk {}", message.chunk);
  const Chunk& chunk = chunks_[message.chunk];
  std::optional<SummarizedChunk>& piece = pieces_[message.chunk];
  if (piece) return {};
  if (!message.summary) {
    if (payload.size() != chunk.size) {
      return fail(Code::kInvalid, "chunk {} has {} bytes, not {}", message.chunk, payload.size(), chunk.size);
    }
    piece = summarize(settings_, chunk, payload.span());
  } else if (payload.size() > max_encoded_size(chunk.size) ||
             !stats_fit(message.summary->stats, settings_.dtype, chunk.box.cells())) {
    return fail(Code::kInvalid, "encoded chunk {} does not fit its box", message.chunk);
  } else if (checksum(payload.span()) != message.summary->checksum) {
    return fail(Code::kUnavailable, "chunk {} was damaged on its way", message.chunk);
  } else {
    piece = SummarizedChunk{*message.summary, payload};
  }
  ++received_;
  missing_bytes_ -= chunk.size;
  held_bytes_ += piece->encoded.size();
  return {};
}

Result<Record> RecordBuilder::finish() {
  Record record{
      offer_.block.run,
      {offer_.block.step, offer_.block.slot, offer_.digest, offer_.box, offer_.label, settings_.error}};
  std::vector<Digest> digests;
  for (std::optional<SummarizedChunk>& piece : pieces_) {
    invariant(piece.has_value(), "a record is finished only when it has every chunk");
    digests.push_back(piece->summary.digest);
    record.header.stats.merge(std::exchange(piece->summary.stats, {}));
    record.header.chunks.push_back({static_cast<uint32_t>(piece->encoded.size()), piece->summary.checksum});
    record.body.push_back(std::exchange(piece->encoded, {}));
  }
  held_bytes_ = 0;
  if (block_digest(offer_.box, digests) != offer_.digest) {
    return fail(Code::kUnavailable,
                "the block does not match its digest: it was damaged or changed in mid-send");
  }
  const Stats& stats = record.header.stats;
  if (range_relative_ && stats.count > 0 && offer_.value_range > stats.max - stats.min) {
    return fail(Code::kInvalid, "the block's range is smaller than its offer says");
  }
  return record;
}

std::vector<bool> RecordBuilder::has_chunk() const {
  std::vector<bool> has;
  has.reserve(pieces_.size());
  for (const auto& piece : pieces_) has.push_back(piece.has_value());
  return has;
}

}  // namespace tp
