#pragma once

#include "publish/assembler.hpp"

namespace tp {

// Publishes the complete steps of a ledger that has been parked, and then says so in etcd. Succeeds if the
// run's entry has changed.
Task<Result<>> settle(Node& node, Assembler& assembler, RunRef run);

}  // namespace tp
