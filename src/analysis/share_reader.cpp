#include "analysis/share_reader.hpp"

namespace tp::analysis {
namespace {

constexpr uint64_t kBytesOfAFetch = uint64_t{4} << 20;  // And as much again may lie between them.
constexpr uint64_t kWidestGap = uint64_t{256} << 10;    // Cheaper to read through than to ask twice.

}  // namespace

// In the field's order, a block's neighbours follow soon, and few faces are open at a time.
ShareReader::ShareReader(Store& store, const AnalysisShare& share) : store_(store), share_(share) {
  for (const StoredBlock& block : share.blocks) unlisted_.push_back(&block);
  std::ranges::sort(unlisted_, {}, [](const StoredBlock* block) { return block->box.first(); });
}

tl::unexpected<Error> ShareReader::damaged(const StoredBlock& block, std::string_view cause) const {
  return fail(Code::kCorrupt, "{}: block {} is damaged: {}", share_.keys[block.file], block.block, cause);
}

Result<> ShareReader::list_chunks(const StoredBlock& block) {
  const Dtype dtype = share_.field.dtype;
  if (!chunks_fit(block.box, dtype, block.chunks)) return damaged(block, "its chunks do not fit its box");
  if (block.offset > INT64_MAX) return damaged(block, "the file is cut short");
  uint64_t offset = block.offset;
  auto stored = block.chunks.begin();
  for (const Chunk& chunk : chunks_of(block.box, dtype)) {
    pieces_.push_back({&block, chunk, *stored, offset});
    offset += (stored++)->size;
  }
  return {};
}

Result<bool> ShareReader::fetch() {
  std::vector<Piece*> wanted;
  for (uint64_t bytes = 0; bytes < kBytesOfAFetch && (fetched_ < pieces_.size() || !unlisted_.empty());) {
    if (fetched_ < pieces_.size()) {
      wanted.push_back(&pieces_[fetched_++]);
      bytes += wanted.back()->stored.size + sizeof(Piece);
      continue;
    }
    if (const Result<> listed = list_chunks(*unlisted_.front()); !listed) return fail(listed.error());
    unlisted_.pop_front();
  }
  std::ranges::sort(wanted, {},
                    [](const Piece* piece) { return std::pair(piece->block->file, piece->offset); });
  std::vector<std::vector<Piece*>> runs;
  uint64_t spare = kBytesOfAFetch;
  uint64_t end = 0;
  for (Piece* piece : wanted) {
    const bool joins = !runs.empty() && runs.back().back()->block->file == piece->block->file &&
                       piece->offset >= end && piece->offset - end <= std::min(kWidestGap, spare);
    if (joins) spare -= piece->offset - end;
    (joins ? runs.back() : runs.emplace_back()).push_back(piece);
    end = piece->offset + piece->stored.size;
  }
  return store_.overlap(runs.size(), [&](size_t run) { return read_run(runs[run]); }).map([&] {
    return has_fetched();
  });
}

Result<> ShareReader::read_run(std::span<Piece* const> run) const {
  const uint64_t start = run.front()->offset;
  const Result<Buffer> bytes = store_.read(share_.keys[run.front()->block->file], start,
                                           run.back()->offset + run.back()->stored.size - start);
  if (!bytes) return fail(bytes.error());
  for (Piece* piece : run) {
    if (piece->offset - start + piece->stored.size > bytes->size())
      return damaged(*piece->block, "the file is cut short");
    piece->bytes = bytes->slice(piece->offset - start, piece->stored.size);
  }
  return {};
}

Result<Cells> ShareReader::decode_next() {
  const Piece piece = std::move(pieces_.front());
  pieces_.pop_front();
  --fetched_;
  if (checksum(piece.bytes.span()) != piece.stored.checksum)
    return damaged(*piece.block, "a chunk's checksum is wrong");
  const std::span<std::byte> values = values_.bytes.first(piece.chunk.size);
  const Result<> decoded =
      decode_chunk(share_.field.dtype, piece.chunk.box.folded(), piece.bytes.span(), values);
  if (!decoded) return damaged(*piece.block, decoded.error().message);
  return Cells{piece.chunk.box, values, piece.block->box};
}

}  // namespace tp::analysis
