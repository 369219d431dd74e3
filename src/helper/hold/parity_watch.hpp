// Asks the holders of a stripe's records whether they still have them, and marks those that this helper must
// see to. A false alarm costs only a second copy in the store.
#pragma once

#include "helper/hold/holdings.hpp"
#include "helper/hold/presence.hpp"

namespace tp {

class ParityWatch {
 public:
  ParityWatch(Node& node, const Holdings& holdings, Stripes& stripes, Presence& presence)
      : node_(node), holdings_(holdings), stripes_(stripes), presence_(presence) {}

  // Call it when the stripes have changed.
  void start();
  void look_now() const { look_.ring(); }

 private:
  struct Holder {
    Instant asked;
    bool is_asked = false;
    bool is_in_doubt = false;                // It has been silent, or has restarted.
    std::optional<Incarnation> incarnation;  // That was asked.
  };
  struct Watched {
    StripeRef stripe;
    HeldStripe::Member* member = nullptr;
  };

  Task<> run();
  void look();
  [[nodiscard]] bool is_time_to_ask(const Holder& holder) const;
  Task<> ask(uint64_t disk, Identity helper, std::vector<Watched> records);

  Node& node_;
  const Holdings& holdings_;
  Stripes& stripes_;
  Presence& presence_;
  bool running_ = false;
  std::optional<Instant> drain_began_;
  size_t unsafe_ = 0;                   // Records, at the last look.
  Instant moved_;                       // When they last became fewer, in a drain.
  std::map<uint64_t, Holder> holders_;  // By disk.
  Bell look_{node_.loop};
  Scope scope_;
};

}  // namespace tp
