// Once an upgrade is finished, no helper of the earlier release may serve again, even if etcd is emptied or
// restored from a backup. So each helper notes the pool's level in its folder, and gives it back to an etcd
// that has a lower one. A level never rises otherwise: an etcd without one does not show that the pool is
// new.
#pragma once

#include "helper/node/node.hpp"

namespace tp {

// Runs beside a helper.
class LevelKeeper {
 public:
  // `known` is the highest level in the pool file and the folder, and `note` hears of each higher one.
  // `stay_out` is called if this release cannot serve the pool. The helper must then end, and keep its
  // folder.
  LevelKeeper(Node& node, uint8_t known, std::function<void(uint8_t)> note,
              std::function<void(Error)> stay_out);

 private:
  Task<> restore();

  Node& node_;
  uint8_t known_;
  Bell changed_;
  Scope scope_;
};

}  // namespace tp
