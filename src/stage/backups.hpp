// The second holder's part: it syncs other helpers' records, drops them when they are stored, and packs them
// itself if their origin does not.
#pragma once

#include "stage/write_back.hpp"

namespace tp {

class Backups {
 public:
  Backups(Node& node, Holdings& holdings, WriteBack& write_back);

 private:
  void on_copy(const Copy& request, const Caller& caller, const Buffer& payload);
  void on_stored(const Stored& notice, const Caller& caller);
  Task<> watch_origin(Incarnation origin);
  [[nodiscard]] std::vector<HeldRef> backups_of(Incarnation origin) const;

  Node& node_;
  Holdings& holdings_;
  WriteBack& write_back_;
  std::set<Incarnation> watched_;
  Scope scope_;
};

}  // namespace tp
