// Lets go of records that this helper cannot read, once the store is seen to have them. It can neither pack
// them nor pass them on, and a helper that rebuilds them from parity does not know whom to tell.
#pragma once

#include "helper/hold/write_back.hpp"
#include "helper/node/disk_watch.hpp"

namespace tp {

class UnreadableRecords {
 public:
  UnreadableRecords(Node& node, Holdings& holdings, const DiskWatch& disk, WriteBack& write_back);

 private:
  Task<> run();
  Task<> look_for(StepName step);

  Node& node_;
  Holdings& holdings_;
  const DiskWatch& disk_;
  WriteBack& write_back_;
  Scope scope_;
};

}  // namespace tp
