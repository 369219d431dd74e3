#pragma once

#include "env/network.hpp"
#include "format/ledger_snapshot.hpp"
#include "store/store.hpp"

namespace tp {

struct Declared {
  RunInfo info;  // The store's, which may be another's.
  bool closed = false;
};

// Claims the simulation's name for `who`, and declares the run in the store, unless someone has. Then
// claims it for the pool, unless it is closed or declared otherwise. Blocks.
Result<Declared> declare_in_store(Store& store, const Declaration& declaration, const Principal& who,
                                  const PoolName& pool);

}  // namespace tp
