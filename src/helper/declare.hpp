#pragma once

#include "env/network.hpp"
#include "format/declaration.hpp"
#include "store/store.hpp"

namespace tp {

struct Declared {
  RunInfo info;  // The store's, which may be another's.
  bool closed = false;
};

// Claims the simulation's name for `who`, and declares the run in the store, unless someone has. Blocks.
Result<Declared> declare_in_store(Store& store, const Declaration& declaration, const Principal& who);

}  // namespace tp
