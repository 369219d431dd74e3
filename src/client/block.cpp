#include "client/block.hpp"

#include "format/missing_value.hpp"
#include "protocol/record_builder.hpp"

namespace tp {

Result<OutgoingBlock> prepare_block(const Declaration& declaration, int64_t step, uint32_t field,
                                    int64_t block, const Box& box, const StepLabel& label,
                                    ChunkSource values) {
  const Result<StepIndex> index = declaration.index_of(step);
  if (!index) return fail(index.error());
  const Result<Slot> slot = declaration.slot_of(*index, field, block);
  if (!slot) return fail(slot.error());
  if (const Result<> fits = declaration.check_block(*index, *slot, box); !fits) return fail(fits.error());

  const FieldSpec& spec = declaration.fields[field];
  std::vector<Digest> digests;
  std::optional<ValueRange> range;
  const MarkTwins twins(spec);
  bool has_twins = false;
  for (const Chunk& chunk : chunks_of(box, spec.dtype)) {
    Buffer bytes = values(chunk);
    invariant(bytes.size() == chunk.size, "a chunk source gives whole chunks");
    if (std::optional<Buffer> replaced = twins.replaced_in(bytes.span())) {
      bytes = std::move(*replaced);
      has_twins = true;
    }
    digests.push_back(digest_of(bytes.span()));
    if (!needs_range(spec)) continue;
    if (const std::optional<ValueRange> part = value_range(spec.dtype, bytes.span(), spec.fill_value)) {
      range = range ? ValueRange{std::min(range->min, part->min), std::max(range->max, part->max)} : *part;
    }
  }
  if (has_twins) {
    values = [twins, sent = std::move(values)](const Chunk& chunk) {
      const Buffer bytes = sent(chunk);
      return twins.replaced_in(bytes.span()).value_or(bytes);
    };
  }
  return OutgoingBlock{
      *index,           *slot, box, label, block_digest(box, digests), range ? scale_of(spec, *range) : 0,
      std::move(values)};
}

Result<> compress(const Declaration& declaration, OutgoingBlock& block) {
  RecordBuilder builder(declaration, block.step, block.raw());
  while (const Chunk* chunk = builder.next_chunk()) builder.add(block.values(*chunk).owned().span());
  return builder.finish().map([&](const Record& record) { block.record = encode_record(record); });
}

}  // namespace tp
