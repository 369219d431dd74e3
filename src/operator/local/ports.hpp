// Loopback ports for processes that are about to start.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "common/base/result.hpp"

namespace tp::local {

// Each port that it gives stays bound, without listening, for as long as this object lives. A server can
// still listen on it, but no pool that starts beside this one is given it too.
class Ports {
 public:
  // For a process that had this port before. False if another listens on it.
  bool keep(uint16_t port);
  // One that nothing has bound, and that is not among `avoided`.
  Result<uint16_t> pick(const std::set<uint16_t>& avoided);
  // False if anything has bound it.
  bool take(uint16_t port);

 private:
  bool hold(uint16_t port, bool beside_others);

  std::map<uint16_t, std::shared_ptr<void>> held_;
};

}  // namespace tp::local
