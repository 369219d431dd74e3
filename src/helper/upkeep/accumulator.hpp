// The statistics of one tile's cells, over the steps that it is given. No I/O.
#pragma once

#include "helper/upkeep/outputs.hpp"

namespace tp::upkeep {

class Accumulator {
 public:
  // `input` must outlive it.
  static std::unique_ptr<Accumulator> make(const WindowInput& input, uint64_t cells);
  virtual ~Accumulator() = default;

  // One step's cells, aligned for their type. Values that are NaN, infinite or a mark are passed over, and so
  // are the cells that are set in `holes`, which may be empty.
  virtual void add(ByteSpan cells, const std::vector<bool>& holes) = 0;
  [[nodiscard]] virtual Magnitudes magnitudes() const = 0;
  // One of the input's statistics, as output_field() describes it.
  [[nodiscard]] virtual Buffer result(Statistic statistic) const = 0;
};

}  // namespace tp::upkeep
