#include "common/format/step_index.hpp"

#include "common/format/chunks.hpp"
#include "common/format/envelope.hpp"
#include "common/format/part_sum.hpp"

namespace tp {
namespace {

struct IndexFigures {
  Stats stats;
  std::string analysis_json;
  std::vector<Attachment> attachments;
  std::optional<Stats> recount;
  MSGPACK_DEFINE(stats, analysis_json, attachments, recount)
};

// Moves `bytes` past the envelope.
template <class T>
Result<> unwrap_next(ByteSpan& bytes, T& value) {
  return unwrap<T>(FileKind::kStepIndex, bytes).map([&](T&& read) {
    value = std::move(read);
    bytes = bytes.subspan(*envelope_size(FileKind::kStepIndex, bytes));
  });
}

std::optional<std::vector<StoredBlock>> boxes_in_layout(const IndexLayout& layout, const FieldSpec& spec) {
  const size_t rank = spec.rank();
  if (layout.files.size() != layout.seats.size() || layout.box_counts.size() != layout.seats.size() ||
      layout.boxes.size() != 2 * rank * spec.blocks)
    return std::nullopt;
  std::vector<StoredBlock> blocks(spec.blocks);
  const uint64_t* next = layout.boxes.data();
  for (StoredBlock& block : blocks) {
    Point first{};
    Point lengths = kOnes;
    std::copy_n(next, rank, first.end() - rank);
    std::copy_n(next + rank, rank, lengths.end() - rank);
    next += 2 * rank;
    block.box = Box::of(first, lengths);
    if (!is_box_of(spec, block.box)) return std::nullopt;
  }
  for (const auto& [position, inset] : layout.insets) {
    if (position >= blocks.size()) return std::nullopt;
    blocks[position].inset = inset;
  }
  return blocks;
}

bool place_chunks(const IndexLayout& layout, const IndexChunks& chunks, Dtype dtype, size_t files,
                  std::span<StoredBlock> blocks) {
  if (chunks.gaps.size() != layout.seats.size() || chunks.checksums.size() != chunks.sizes.size())
    return false;
  std::vector<uint64_t> ends(files);
  size_t next = 0;
  for (size_t piece = 0; piece < layout.seats.size(); ++piece) {
    if (layout.files[piece] >= files || layout.box_counts[piece] > blocks.size()) return false;
    uint64_t& offset = ends[layout.files[piece]] += static_cast<uint64_t>(chunks.gaps[piece]);
    for (StoredBlock& block : blocks.first(layout.box_counts[piece])) {
      block.block = layout.seats[piece];
      block.file = layout.files[piece];
      block.offset = offset;
      block.chunks.resize(chunks_of(block.box, dtype).size());
      if (block.chunks.size() > chunks.sizes.size() - next) return false;
      for (StoredChunk& chunk : block.chunks) {
        chunk = {chunks.sizes[next], chunks.checksums[next]};
        offset += chunks.sizes[next++];
      }
    }
    blocks = blocks.subspan(layout.box_counts[piece]);
  }
  return blocks.empty() && next == chunks.sizes.size();
}

}  // namespace

void IndexLayout::add_box(const Box& box, size_t rank, const Inset& inset) {
  if (inset != Inset{}) insets[boxes.size() / (2 * rank)] = inset;
  for (const Point& point : {box.first(), box.lengths()})
    boxes.insert(boxes.end(), point.end() - rank, point.end());
}

Buffer encode_index_layout(const IndexLayout& layout) { return wrap(FileKind::kStepIndex, layout); }

Buffer encode_index_chunks(const IndexChunks& chunks) { return wrap(FileKind::kStepIndex, chunks); }

Buffer encode_index_figures(const FieldResult& result) {
  return wrap(FileKind::kStepIndex,
              IndexFigures{result.stats, result.analysis_json, result.attachments, result.recount});
}

Result<FieldResult> decode_index_section(const Manifest& manifest, uint32_t field, ByteSpan section) {
  IndexLayout layout;
  IndexChunks chunks;
  IndexFigures figures;
  const Result<> read =
      unwrap_next(section, layout).and_then([&] { return unwrap_next(section, chunks); }).and_then([&] {
        return unwrap_next(section, figures);
      });
  if (!read) return fail(read.error());
  const WholeField& listed = manifest.whole->fields[field];
  const FieldSpec spec = manifest.whole->spec_of(listed);
  std::optional<std::vector<StoredBlock>> blocks = boxes_in_layout(layout, spec);
  if (!blocks || !place_chunks(layout, chunks, spec.dtype, manifest.files.size(), *blocks))
    return fail(Code::kCorrupt, "the index of field '{}' does not fit the manifest", spec.name);
  FieldResult result{field,
                     std::move(*blocks),
                     std::move(figures.stats),
                     listed.error,
                     std::move(figures.analysis_json),
                     std::move(figures.attachments),
                     std::move(figures.recount)};
  return check_result(manifest, spec, result).map([&] { return std::move(result); });
}

Buffer encode_endings(const std::vector<Digest>& endings) { return wrap(FileKind::kStepIndex, endings); }

Result<std::vector<Digest>> decode_endings(ByteSpan section) {
  return unwrap<std::vector<Digest>>(FileKind::kStepIndex, section);
}

}  // namespace tp
