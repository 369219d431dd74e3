// Repair takes as long as the lost helper's backlog is large, and a second loss meanwhile destroys blocks.
// A backlog that the store is not about to take has time to get ready for that. So in a pool that bears one
// failure, an idle helper gives each of its records a third copy, and each of its stripes a second parity.
// New blocks leave them room, by helper/hold/reinforcing_room.hpp. They never take that of repairs.
#pragma once

#include "helper/hold/hooks.hpp"
#include "helper/hold/stripe_copier.hpp"
#include "helper/hold/write_back.hpp"

namespace tp {

class Reinforcer {
 public:
  Reinforcer(Node& node, Holdings& holdings, Stripes& stripes, Presence& presence,
             const WriteBack& write_back, CopyElsewhere copy, std::function<bool()> repair_is_busy)
      : node_(node),
        holdings_(holdings),
        stripes_(stripes),
        presence_(presence),
        write_back_(write_back),
        copy_(std::move(copy)),
        repair_is_busy_(std::move(repair_is_busy)) {}

  // Call it when the helper has got records or parity.
  void start();

 private:
  // Records of one step that share their one partner, or else a stripe.
  struct Job {
    std::vector<HeldRef> records;
    Incarnation partner{};
    uint64_t memory = 0;
    StripeRef stripe;
  };

  Task<> run();
  [[nodiscard]] bool is_time() const;
  [[nodiscard]] bool has_waited(Instant since) const;
  [[nodiscard]] std::vector<Job> plan();
  [[nodiscard]] std::optional<Incarnation> lone_partner(const Held& held);
  [[nodiscard]] bool lacks_a_parity(const HeldStripe& stripe);
  Task<bool> add_copies(Job job);
  Task<bool> add_parity(StripeRef stripe);

  Node& node_;
  Holdings& holdings_;
  Stripes& stripes_;
  Presence& presence_;
  const WriteBack& write_back_;
  CopyElsewhere copy_;
  std::function<bool()> repair_is_busy_;
  StripeCopier stripe_copier_{node_, stripes_, presence_};
  bool running_ = false;
  Scope scope_;
};

}  // namespace tp
