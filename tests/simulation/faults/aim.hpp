// Finds the helper and the instant at which a fault hurts most, from the frames that it sees.
#pragma once

#include "scene.hpp"

namespace tp::sim {

class Aim {
 public:
  explicit Aim(Scene& scene);

  // Waits for a helper to play a random part: ledger member, holder, assembler, driver or drainer. With
  // `only`, that helper. After `patience` any will do. Null if none runs.
  Task<Host*> at_anyone(Duration patience, Host* only = nullptr);
  // The same, for the receiver of one type of request.
  Task<Host*> at_receiver(uint16_t type, Duration patience);
  // Waits for a rank to be in mid-send. After `patience` any will do.
  Task<SimulatedRank*> at_rank(Duration patience);
  // The same, for a shared uplink that a rank or the pool is talking to. Null if none runs.
  Task<Machine*> at_uplink(Duration patience);
  // Sends a helper again some of what it has been sent, as a network may that repeats frames.
  void replay_to(const Host& host);

 private:
  struct Trigger {
    uint16_t type = 0;  // 0: any request that a drainer sends.
    bool sender = false;
  };
  struct Ambush {
    Trigger trigger;
    Host* only = nullptr;
    Inbox<Host*> sprung;
  };

  Task<Host*> wait_for(Trigger trigger, Duration patience, Host* only);
  void on_request(const Site& from, const Site* to, const Frame& request);
  void on_local(const Site& from, const Frame& frame);
  // Springs one of them, now and then.
  void spring(std::vector<Inbox<const Site*>>& ambushes, const Site& site, double chance);

  Scene& scene_;
  std::list<Ambush> ambushes_;
  std::vector<Inbox<const Site*>> rank_ambushes_;
  std::vector<Inbox<const Site*>> uplink_ambushes_;
  std::map<std::string, std::vector<Frame>> sent_to_;
};

}  // namespace tp::sim
