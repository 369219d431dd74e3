// Gives a sweep one field's cells, tile after tile, with their halos. It decodes a chunk when the first tile
// needs it, and keeps what later tiles need of it while there is room. So any cut of the domain gives the
// same cells in bounded memory, and a regular one is decoded once.
#pragma once

#include "common/expression/evaluator.hpp"
#include "common/format/derived.hpp"
#include "common/store/chunk_reads.hpp"
#include "results/reader/step.hpp"

namespace tp::upkeep {

// What the feeds of a sweep share.
struct SweepSpace {
  Store& store;
  std::span<const Box> tiles;
  Extent halo{};
  expression::Grid grid;  // Only its lengths and periods count.
  uint64_t kept_bytes = 0;
};

class FieldFeed {
 public:
  // `space` and the operand's step must outlive it.
  FieldFeed(SweepSpace& space, const FittedOperand& operand) : space_(space), operand_(operand) {}

  void ask_for(uint32_t component) { components_.try_emplace(component); }
  // After those calls, and before the next. Blocks.
  Result<> open(const Step& step);
  // Each tile once, in order. Holes, and cells with no data, become NaN. Blocks.
  Result<> load(size_t tile);
  // Of the tile that was loaded last.
  [[nodiscard]] expression::OperandCells cells(uint32_t component) const;

 private:
  // Cells of the field, and where the first of them goes in a tile's frame.
  struct Piece {
    Box box;
    Point place{};
  };
  struct Use {
    size_t tile = 0;
    Piece piece;
    Buffer kept;
  };
  struct Source {
    ChunkRead read;
    std::vector<Use> uses;
  };

  [[nodiscard]] std::vector<Piece> pieces_of(const Box& tile) const;
  void put(const Piece& piece, const Box& held, ByteSpan cells);
  void keep(Use& use, const Box& held, ByteSpan cells);
  void hand_out(Source& source, size_t tile, ByteSpan cells);

  SweepSpace& space_;
  FittedOperand operand_;
  std::vector<long double> marks_;
  std::map<uint32_t, std::string> keys_;
  std::vector<Source> sources_;
  std::vector<std::vector<size_t>>
      needs_;        // For each tile its sources. A later one has the faces that they share.
  Point strides_{};  // Of the frame, along the field's own axes.
  std::map<uint32_t, std::vector<double>> components_;  // Floats stay floats, and lie packed in these.
};

}  // namespace tp::upkeep
