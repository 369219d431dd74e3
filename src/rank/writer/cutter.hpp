// Cuts a writer's step into parts. Where it cuts depends only on the arrays and their order, so the same step
// again has the same digests.
#pragma once

#include "common/format/part_builder.hpp"
#include "rank/writer/slabs.hpp"
#include "rank/writer/step_catalog.hpp"

namespace tp {

// Appends the array, as several boxes if it is larger than a part.
void cut_into_pieces(const StepPiece& array, std::vector<StepPiece>& pieces);

// The copies that build_part() is to compress.
struct RawPart {
  uint32_t n = 0;
  std::vector<PartArray> arrays;
  std::vector<Slab> slabs;
  size_t held_bytes = 0;
};

// Gathers the part that is being filled.
class Cutter {
 public:
  // Small pieces share a slab, so they cost neither an allocation nor a wait for room.
  static constexpr size_t kSharedSlabBytes = size_t{256} << 10;
  static constexpr size_t kMaxSmallBytes = kSharedSlabBytes / 8;

  [[nodiscard]] bool is_full_for(const StepPiece& piece) const;
  // kInvalid if the step can take no such piece.
  [[nodiscard]] Result<> check_limits(const StepPiece& piece) const;
  // Begins the next part.
  RawPart cut();

  [[nodiscard]] size_t held_bytes() const { return part_.held_bytes; }
  [[nodiscard]] bool has_values() const { return !part_.slabs.empty(); }
  // What is left of the shared slab.
  [[nodiscard]] std::span<std::byte> spare() const { return spare_; }
  void share(Slab slab);
  // The piece has been copied to `own`, or if that is null, to spare().
  void add(const StepPiece& piece, Slab own);

 private:
  // At most what the piece adds to the part's table.
  [[nodiscard]] uint64_t table_bytes(const StepPiece& piece) const;

  RawPart part_;
  std::span<std::byte> spare_;
  uint64_t counted_bytes_ = 0;
  uint64_t table_bytes_ = 0;
  std::unordered_map<const FieldSpec*, uint64_t> cells_;  // In the part, of the fields that have components.
  size_t arrays_in_step_ = 0;
};

}  // namespace tp
