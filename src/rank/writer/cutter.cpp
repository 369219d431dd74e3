#include "rank/writer/cutter.hpp"

#include "common/format/chunks.hpp"
#include "common/format/nodal.hpp"

namespace tp {
namespace {

// An array of just a part's size may have a few small ones beside it.
constexpr uint64_t kFullPartBytes = kPartBytes + kPartBytes / 8;
constexpr size_t kPieceAlignment = 16;

uint64_t counted_bytes(const StepPiece& piece) {
  return has_boxes(piece.kind) ? piece.box.cells() * counted_size(piece.field->dtype) : piece.stored_bytes();
}

// Each component has statistics of its own, as have the magnitude and all values together.
uint64_t most_bytes_of_statistics(uint64_t components, uint64_t cells) {
  const auto of_values = [](uint64_t count) {
    return count == 0 ? 0 : 300 + 7 * std::min(count, kMaxLogBins);
  };
  return of_values(components * cells) + (components > 1 ? (components + 1) * of_values(cells) : 0);
}

StepPiece piece_of(const StepPiece& array, const Box& cut) {
  const FieldSpec& field = *array.field;
  StepPiece piece = array;
  piece.box = cut;
  Box given = cut;
  for (size_t axis = 0; axis < 3; ++axis) {
    if (cut.end(axis) == array.box.end(axis)) {
      given.extent[axis] += array.values.extent[axis] - array.box.extent[axis];
    } else if (field.nodal[axis] && shares_faces(field)) {
      ++piece.box.extent[axis];
    }
  }
  piece.rim = rim_between(cut, given, field.dtype);
  Point offset{};
  std::ranges::transform(cut.first(), array.box.first(), offset.begin(), std::minus());
  if (shares_faces(field)) std::ranges::copy(offset, piece.inset.begin());  // A call has at most 2^32 cells.
  piece.values = array.values.part(Box::of(offset, with_rim(piece.box, piece.rim).lengths()));
  return piece;
}

}  // namespace

void cut_into_pieces(const StepPiece& array, std::vector<StepPiece>& pieces) {
  if (!has_boxes(array.kind)) return pieces.push_back(array);
  if (counted_bytes(array) <= kFullPartBytes) return pieces.push_back(piece_of(array, array.box));
  for (const Chunk& chunk : chunks_of(array.box, array.field->dtype, kPartBytes))
    pieces.push_back(piece_of(array, chunk.box));
}

uint64_t Cutter::table_bytes(const StepPiece& piece) const {
  if (!has_boxes(piece.kind)) return piece.stored_bytes();
  const uint64_t components = components_of(piece.field->dtype);
  const uint64_t before = components > 1 && cells_.contains(piece.field) ? cells_.at(piece.field) : 0;
  return most_bytes_of_statistics(components, before + piece.box.cells() + 1) -
         most_bytes_of_statistics(components, before);
}

bool Cutter::is_full_for(const StepPiece& piece) const {
  constexpr uint64_t kBytesToDescribeAnArray = 640;
  return table_bytes_ + table_bytes(piece) + part_.arrays.size() * kBytesToDescribeAnArray > kMaxTableBytes ||
         part_.arrays.size() == kMaxArraysInAPart ||
         (!part_.arrays.empty() && counted_bytes_ + counted_bytes(piece) > kFullPartBytes);
}

Result<> Cutter::check_limits(const StepPiece& piece) const {
  if (arrays_in_step_ == kMaxArraysInAStep) {
    return fail(Code::kInvalid, "this array of field '{}' is past the limit of {} arrays in a step",
                piece.field->name, kMaxArraysInAStep);
  }
  if (part_.n + 1 == kMaxPartsOfASeat && is_full_for(piece)) {
    return fail(Code::kInvalid,
                "field '{}' is past the limit for one writer's step, of {} parts of up to {} MiB: use more "
                "writers",
                piece.field->name, kMaxPartsOfASeat, kFullPartBytes >> 20U);
  }
  return {};
}

RawPart Cutter::cut() {
  spare_ = {};
  counted_bytes_ = table_bytes_ = 0;
  cells_.clear();
  return std::exchange(part_, {.n = part_.n + 1});
}

void Cutter::share(Slab slab) {
  spare_ = {slab.get(), kSharedSlabBytes};
  part_.held_bytes += kSharedSlabBytes;
  part_.slabs.push_back(std::move(slab));
}

void Cutter::add(const StepPiece& piece, Slab own) {
  const size_t bytes = piece.stored_bytes();
  const std::byte* const copy = own ? own.get() : spare_.data();
  if (own) {
    part_.held_bytes += SlabCache::capacity_for(bytes);
    part_.slabs.push_back(std::move(own));
  } else {
    spare_ = spare_.subspan((bytes + kPieceAlignment - 1) / kPieceAlignment * kPieceAlignment);
  }
  part_.arrays.push_back(
      {piece.field, piece.kind, piece.level, piece.box, {copy, bytes}, piece.inset, piece.rim});
  part_.held_bytes += sizeof(PartArray);
  counted_bytes_ += counted_bytes(piece);
  table_bytes_ += table_bytes(piece);
  if (components_of(piece.field->dtype) > 1) cells_[piece.field] += piece.box.cells() + 1;
  ++arrays_in_step_;
}

}  // namespace tp
