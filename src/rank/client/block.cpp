#include "rank/client/block.hpp"

#include "common/format/missing_value.hpp"
#include "common/protocol/record_builder.hpp"

namespace tp {
namespace {

ChunkSource without_twins(const FieldSpec& spec, ChunkSource values) {
  return [twins = MarkTwins::to_send(spec), sent = std::move(values)](const Chunk& chunk) {
    const Buffer bytes = sent(chunk);
    invariant(bytes.size() == chunk.size, "a chunk source gives whole chunks");
    return twins.replaced_in(bytes.span()).value_or(bytes);
  };
}

double scale_of_chunks(const FieldSpec& spec, const Box& box, std::span<const Chunk> chunks,
                       const ChunkSource& values) {
  std::optional<ValueRange> range;
  for (const Chunk& chunk : chunks) {
    if (!counts_in_range(spec, chunk, box)) continue;
    if (const std::optional<ValueRange> part = value_range(spec.dtype, values(chunk).span(), spec.fill_value))
      range = range ? ValueRange{std::min(range->min, part->min), std::max(range->max, part->max)} : *part;
  }
  return range ? scale_of(spec, *range) : 0;
}

}  // namespace

Result<OutgoingBlock> prepare_block(const Declaration& declaration, int64_t step, uint32_t field,
                                    int64_t block, const Box& box, const StepLabel& label, ChunkSource values,
                                    Instant compress_until, Rim rim) {
  const Result<StepIndex> index = declaration.index_of(step);
  if (!index) return fail(index.error());
  const Result<Slot> slot = declaration.slot_of(*index, field, block);
  if (!slot) return fail(slot.error());
  if (const Result<> fits = declaration.check_block(*index, *slot, box); !fits) return fail(fits.error());

  const FieldSpec& spec = declaration.fields[field];
  const std::vector<Chunk> chunks = chunks_with_rim(box, rim, spec.dtype);
  OutgoingBlock outgoing{.step = *index,
                         .slot = *slot,
                         .box = box,
                         .label = label,
                         .values = without_twins(spec, std::move(values)),
                         .shrink = std::bind_front(shrink_record, spec.dtype),
                         .rim = rim};
  if (needs_range(spec)) outgoing.value_range = scale_of_chunks(spec, box, chunks, outgoing.values);
  std::vector<Digest> digests;
  if (Instant::clock::now() < compress_until) {
    RecordBuilder& builder = outgoing.begun.emplace(declaration, *index, outgoing.raw());
    while (builder.next_chunk() != nullptr && Instant::clock::now() < compress_until)
      digests.push_back(add_next_chunk(builder, outgoing.values));
  }
  for (const Chunk& chunk : std::span(chunks).subspan(digests.size()))
    digests.push_back(digest_of(outgoing.values(chunk).span()));
  if (rim != 0) {
    outgoing.with_rim = block_digest(box, digests);
    digests.resize(chunks_of(box, spec.dtype).size());
  }
  outgoing.digest = block_digest(box, digests);
  return outgoing;
}

// Another thread may write to the user's array, and the codec reads a chunk more than once.
Digest add_next_chunk(RecordBuilder& builder, const ChunkSource& values) {
  return builder.add(values(*builder.next_chunk()).owned().span());
}

Result<> compress(const Declaration& declaration, OutgoingBlock& block) {
  RecordBuilder builder(declaration, block.step, block.raw());
  while (builder.next_chunk() != nullptr) add_next_chunk(builder, block.values);
  return builder.finish().map([&](const Record& record) { block.record = encode_record(record); });
}

}  // namespace tp
