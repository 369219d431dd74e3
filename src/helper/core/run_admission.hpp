// Whether a user may have one more run. Its declaration takes room in the store, and while the run is in use,
// in etcd and in every helper's memory.
#pragma once

#include <deque>

#include "helper/node/node.hpp"
#include "helper/node/user_meter.hpp"

namespace tp {

class RunAdmission {
 public:
  RunAdmission(Node& node, UserMeter& users);

  // For a run that is new or has left the pool. kUnavailable while the user has their share of etcd.
  [[nodiscard]] Result<> check_entering(const std::string& user);
  // kNoSpace if the user's quota keeps out a new declaration of this size.
  Task<Result<>> check_declaring(std::string user, uint64_t bytes);
  void note_declared(const std::string& user, uint64_t bytes) { users_.note_taken(user, bytes); }

 private:
  struct Write {
    std::string owner;
    uint64_t bytes = 0;
    Revision revision = 0;
  };
  struct Share {
    uint64_t current_bytes = 0;
    uint64_t written_bytes = 0;  // Lately. etcd keeps every version until it compacts its history.
  };

  void note_change(const RunId& run);
  void forget_old_writes();

  Node& node_;
  UserMeter& users_;
  std::map<RunId, Write> hints_;
  std::deque<std::pair<Instant, Write>> history_;
  std::map<std::string, Share> shares_;
};

}  // namespace tp
