// Whether a run's newest snapshot is its ledger. Its chain of epochs tells. Earlier releases wrote none, and
// claimed a snapshot when they went on from it. Every call blocks.
#pragma once

#include "common/store/results.hpp"

namespace tp {

// The pool of the newest snapshot, if the store proves that the run was given a claim of generation 0 which
// that snapshot has made needless. That claim itself may be gone.
Result<std::optional<PoolName>> heir_of_first_claim(Store& store, const RunId& run);

// Pools of earlier releases may share the store, and know no epochs. They keep off a run whose newest
// snapshot has this writer, or a claim of this name.
PoolName later_release();
// Makes that claim, before the run's first epoch. kConflict if such a pool has taken the run meanwhile.
Result<> fence_off(Store& store, const RunId& run, uint64_t snapshot);

enum class Currency : uint8_t {
  kCurrent,
  kSuperseded,  // The ledger has had members since, which may have saved more.
  kUnknown,     // Version 0.1.0 wrote it, and left no trace when it went on from there.
};
Result<Currency> currency_of(Store& store, const RunId& run, const StoredSnapshot& stored);
// For a run that has no chain.
Result<Currency> currency_by_claims(Store& store, const RunId& run, const StoredSnapshot& stored);

}  // namespace tp
