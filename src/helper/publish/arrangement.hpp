// Puts the boxes that a whole step's writers have of a field in order, gives rows their places, and checks
// the tiling. Fields with the same boxes share all that work. No I/O.
#pragma once

#include "helper/publish/step_sum.hpp"

namespace tp {

struct Arrangement {
  // The boxes that one part has.
  struct Piece {
    uint32_t term = 0;   // Position in FieldTotal::terms.
    uint32_t entry = 0;  // Position in that term's roster.
    const PackEntry* part = nullptr;
    const std::vector<CutBox>* boxes = nullptr;
  };

  std::vector<Piece> pieces;  // By writer, then in the order that it sent them. None is empty.
  Buffer layout;              // For the index. A pack's number there is its position in the step's sum.
  uint64_t boxes = 0;
  uint64_t cells = 0;
  std::map<uint32_t, uint64_t> rows;  // Of a column: how many each writer has, unless none.
  std::optional<TilingFault> fault;
};

class Arranger {
 public:
  explicit Arranger(const StepSum& step) : step_(step) {}

  // Of a field that has boxes or rows.
  std::shared_ptr<const Arrangement> arrange(const FieldTotal& field, uint32_t level);

 private:
  const StepSum& step_;
  std::map<std::string, std::shared_ptr<const Arrangement>> known_;
};

}  // namespace tp
