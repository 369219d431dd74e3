// Releases before 0.3.0 left no mark on a run that a stopping pool parked, since etcd still listed it. The
// oldest helper gives those runs their marks, so that `status` finds them.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

Task<> mark_earlier_runs(Node& node);

}  // namespace tp
