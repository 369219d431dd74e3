#include "common/protocol/record_builder.hpp"

namespace tp {

RecordBuilder::RecordBuilder(const Declaration& declaration, StepIndex step, const RawBlock& block)
    : no_data_(declaration.field_at(block.slot)) {
  const FieldSpec& field = declaration.field_at(block.slot);
  settings_ = codec_settings(field, block.value_range);
  chunks_ = chunks_with_rim(block.box, block.rim, field.dtype);
  record_ = {declaration.id, {step, block.slot, block.digest, block.box, block.label, settings_.error}};
  record_.header.rim = block.rim;
  settle(block);
}

const Chunk* RecordBuilder::next_chunk() const {
  return digests_.size() < chunks_.size() ? &chunks_[digests_.size()] : nullptr;
}

Digest RecordBuilder::add(ByteSpan values) {
  const Chunk* chunk = next_chunk();
  invariant(chunk != nullptr && chunk->size == values.size(), "a record is built from its own chunks");
  digests_.push_back(digest_of(values));
  EncodedChunk encoded = no_data_.encode(settings_, chunk->box.folded(), values);
  if (!is_in_rim(*chunk, record_.header.box)) {
    record_.header.stats.merge(encoded.stats);
    ++own_chunks_;
  }
  record_.header.chunks.push_back(
      {static_cast<uint32_t>(encoded.bytes.size()), checksum(encoded.bytes.span())});
  record_.body.push_back(std::move(encoded.bytes));
  return digests_.back();
}

Result<Record> RecordBuilder::finish() {
  invariant(next_chunk() == nullptr, "a record is finished only when it has every chunk");
  const RecordHeader& header = record_.header;
  if (block_digest(header.box, std::span(digests_).first(own_chunks_)) != header.digest ||
      (header.rim != 0 && block_digest(header.box, digests_) != with_rim_))
    return fail(Code::kUnavailable,
                "the block does not match its digest: it was damaged or changed in mid-send");
  return std::move(record_);
}

Buffers shrink_record(Dtype dtype, Buffers encoded, size_t chunk) {
  Result<Record> record = decode_record_head(encoded.front().span());
  invariant(record && record->header.chunks.size() + 1 == encoded.size(),
            "a built record has a piece for each chunk");
  encoded.erase(encoded.begin());
  record->body = std::move(encoded);
  Buffer& bytes = record->body.at(chunk);
  bytes = shrink_chunk(
      dtype, chunks_with_rim(record->header.box, record->header.rim, dtype)[chunk].box.folded(), bytes);
  record->header.chunks[chunk] = {static_cast<uint32_t>(bytes.size()), checksum(bytes.span())};
  return encode_record(*record);
}

}  // namespace tp
