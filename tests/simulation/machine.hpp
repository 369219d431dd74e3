// A machine of ranks: the link that they share, and their shared uplink, which is a process of its own.
#pragma once

#include "checks/history.hpp"
#include "rank/uplink/uplink.hpp"

namespace tp::sim {

// What a process finds in the pool's file.
Seeds seeds_for(const Cluster& cluster, Process& process);

class Machine {
 public:
  Machine(History& history, const std::string& name);
  ~Machine() { kill_uplink(); }

  // As a rank does. Nothing happens if it runs.
  void start_uplink();
  void kill_uplink();
  // Null unless it runs.
  [[nodiscard]] Process* uplink() { return uplink_ ? &lives_.back().process : nullptr; }

  Site site;
  const Address address;  // Of its uplink.
  Condition cannot_start;

 private:
  struct Life {
    Life(World& world, Site& site);
    Process process;
    Endpoint to_ranks;
    Endpoint to_pool;
    std::optional<Undo> loading;  // Its program.
  };

  History& history_;
  std::list<Life> lives_;
  std::unique_ptr<Uplink> uplink_;
};

}  // namespace tp::sim
