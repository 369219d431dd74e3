// What the store says of a pool's right to a run. Another pool may have adopted it, and its folder may have
// been moved away, or replaced by that of another run of its name.
#pragma once

#include "node/entries.hpp"
#include "store/store.hpp"

namespace tp {

struct Tenancy {
  uint64_t snapshot = 0;  // The newest generation.
  bool declared = true;
  std::optional<uint64_t> sequence;  // Unless the declaration is damaged.

  [[nodiscard]] bool is_adopted(uint64_t generation) const;
  // For a ledger of that generation, of the run with that sequence.
  [[nodiscard]] Result<> allows(uint64_t generation, std::optional<uint64_t> of_run) const;
};

// These block.
Result<Tenancy> read_tenancy(Store& store, const RunId& run);
// Tells the operator if the ledger of that generation has been left behind by an adoption. True if so.
bool report_adoption(Store& store, const RunId& run, uint64_t generation);

}  // namespace tp
